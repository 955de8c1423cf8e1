#include "rank/collective/reduction.hpp"

#include <algorithm>

namespace orrery::rank {
namespace {

/// Copies in and out, as a caller's bytes need not be aligned.
template <typename Number, typename Combine>
void combine_each(ByteView lower, ByteView upper, ByteSpan result, Combine combine) {
  for (std::size_t offset = 0; offset < result.size(); offset += sizeof(Number)) {
    Number left;
    Number right;
    std::memcpy(&left, &lower[offset], sizeof(Number));
    std::memcpy(&right, &upper[offset], sizeof(Number));
    const Number combined = combine(left, right);
    std::memcpy(&result[offset], &combined, sizeof(Number));
  }
}

/// `Summand` has the bits of `Number`, and no undefined overflow.
template <typename Number, typename Summand = Number>
void reduce_as(Reduction reduction, ByteView lower, ByteView upper, ByteSpan result) {
  switch (reduction) {
    case Reduction::sum: return combine_each<Summand>(lower, upper, result, std::plus{});
    case Reduction::minimum: return combine_each<Number>(lower, upper, result, std::ranges::min);
    case Reduction::maximum: return combine_each<Number>(lower, upper, result, std::ranges::max);
  }
}

}  // namespace

std::size_t width_of(Element element) {
  switch (element) {
    case Element::int32:
    case Element::uint32:
    case Element::float32: return 4;
    case Element::int64:
    case Element::uint64:
    case Element::float64: return 8;
  }
  return 0;
}

void reduce(Element element, Reduction reduction, ByteView lower, ByteView upper, ByteSpan result) {
  using std::int32_t, std::int64_t, std::uint32_t, std::uint64_t;
  switch (element) {
    case Element::int32: return reduce_as<int32_t, uint32_t>(reduction, lower, upper, result);
    case Element::uint32: return reduce_as<uint32_t>(reduction, lower, upper, result);
    case Element::int64: return reduce_as<int64_t, uint64_t>(reduction, lower, upper, result);
    case Element::uint64: return reduce_as<uint64_t>(reduction, lower, upper, result);
    case Element::float32: return reduce_as<float>(reduction, lower, upper, result);
    case Element::float64: return reduce_as<double>(reduction, lower, upper, result);
  }
}

}  // namespace orrery::rank

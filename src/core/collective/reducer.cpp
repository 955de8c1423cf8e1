#include "core/collective/reducer.hpp"

#include <complex>
#include <cstring>
#include <functional>

namespace orrery::collective {
namespace {

/// Copies in and out, as a caller's bytes need not be aligned. The arrays are the same or apart,
/// so no pass of the loop depends on another.
template <typename Value, auto combine>
void combine_each(const void* lower, const void* upper, void* result, std::size_t count, void*) {
#pragma omp simd
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t offset = index * sizeof(Value);
    const auto load = [offset](const void* array) {
      Value value;
      std::memcpy(&value, static_cast<const std::byte*>(array) + offset, sizeof(Value));
      return value;
    };
    const auto store = [&](Value value) {
      std::memcpy(static_cast<std::byte*>(result) + offset, &value, sizeof(Value));
    };
    store(static_cast<Value>(combine(load(lower), load(upper))));
  }
}

/// Copies the winner whole, so that even its padding is the same at all members.
template <typename Number, auto beats>
void choose_each(const void* lower, const void* upper, void* result, std::size_t count, void*) {
  constexpr std::size_t width = sizeof(Located<Number>);
  for (std::size_t offset = 0; offset < count * width; offset += width) {
    const std::array bytes{static_cast<const std::byte*>(lower) + offset,
                           static_cast<const std::byte*>(upper) + offset};
    Located<Number> left;
    Located<Number> right;
    std::memcpy(&left, bytes[0], width);
    std::memcpy(&right, bytes[1], width);
    const bool right_wins = beats(right.value, left.value) ||
                            (right.value == left.value && right.location < left.location);
    std::memmove(static_cast<std::byte*>(result) + offset, bytes[right_wins ? 1 : 0], width);
  }
}

template <typename Value, auto combine>
constexpr Reducer elementwise{combine_each<Value, combine>, nullptr, sizeof(Value)};

template <typename Number, auto beats>
constexpr Reducer locating{choose_each<Number, beats>, nullptr, sizeof(Located<Number>)};

// These take their operands by value, which lets the compiler vectorize them.
constexpr auto least = [](auto left, auto right) { return right < left ? right : left; };
constexpr auto greatest = [](auto left, auto right) { return left < right ? right : left; };
constexpr auto exactly_one = [](auto left, auto right) { return (left != 0) != (right != 0); };
/// Short integers would be promoted to `int`, whose overflow is undefined.
constexpr auto wrapping_product = [](auto left, auto right) { return 1U * left * right; };

/// For what gives the same bits with or without a sign.
template <typename Bits>
std::optional<Reducer> of_bits(Reduction reduction) {
  switch (reduction) {
    case Reduction::sum: return elementwise<Bits, std::plus{}>;
    case Reduction::product: return elementwise<Bits, wrapping_product>;
    case Reduction::logical_and: return elementwise<Bits, std::logical_and{}>;
    case Reduction::logical_or: return elementwise<Bits, std::logical_or{}>;
    case Reduction::logical_xor: return elementwise<Bits, exactly_one>;
    case Reduction::bitwise_and: return elementwise<Bits, std::bit_and{}>;
    case Reduction::bitwise_or: return elementwise<Bits, std::bit_or{}>;
    case Reduction::bitwise_xor: return elementwise<Bits, std::bit_xor{}>;
    default: return std::nullopt;
  }
}

template <typename Number>
std::optional<Reducer> of_field(Reduction reduction) {
  if (reduction == Reduction::sum) return elementwise<Number, std::plus{}>;
  if (reduction == Reduction::product) return elementwise<Number, std::multiplies{}>;
  return std::nullopt;
}

template <typename Number>
std::optional<Reducer> of_ordered(Reduction reduction) {
  switch (reduction) {
    case Reduction::minimum: return elementwise<Number, least>;
    case Reduction::maximum: return elementwise<Number, greatest>;
    case Reduction::minimum_location: return locating<Number, std::less{}>;
    case Reduction::maximum_location: return locating<Number, std::greater{}>;
    default: break;
  }
  if constexpr (std::is_integral_v<Number>) {
    return of_bits<std::make_unsigned_t<Number>>(reduction);
  } else {
    return of_field<Number>(reduction);
  }
}

std::optional<Reducer> built_in(Element element, Reduction reduction) {
  switch (element) {
    case Element::int8: return of_ordered<std::int8_t>(reduction);
    case Element::uint8: return of_ordered<std::uint8_t>(reduction);
    case Element::int16: return of_ordered<std::int16_t>(reduction);
    case Element::uint16: return of_ordered<std::uint16_t>(reduction);
    case Element::int32: return of_ordered<std::int32_t>(reduction);
    case Element::uint32: return of_ordered<std::uint32_t>(reduction);
    case Element::int64: return of_ordered<std::int64_t>(reduction);
    case Element::uint64: return of_ordered<std::uint64_t>(reduction);
    case Element::float32: return of_ordered<float>(reduction);
    case Element::float64: return of_ordered<double>(reduction);
    case Element::complex64: return of_field<std::complex<float>>(reduction);
    case Element::complex128: return of_field<std::complex<double>>(reduction);
  }
  return std::nullopt;
}

}  // namespace

std::optional<Reducer> Reducer::of(const Operator& combine) {
  if (!combine.is_built_in) {
    if (combine.function == nullptr || combine.width == 0) return std::nullopt;
    const std::uint8_t code = applications_code + (combine.commutative ? 1 : 0);
    return Reducer{combine.function, combine.state, combine.width, code};
  }
  std::optional<Reducer> reducer = built_in(combine.element, combine.reduction);
  if (reducer) {
    reducer->code = static_cast<std::uint8_t>(static_cast<unsigned>(combine.element) << 4 |
                                              static_cast<unsigned>(combine.reduction));
    reducer->may_round = combine.element == Element::float32 ||
                         combine.element == Element::float64 ||
                         combine.element >= Element::complex64;
  }
  return reducer;
}

}  // namespace orrery::collective

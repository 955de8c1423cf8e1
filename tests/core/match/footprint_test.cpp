// What a waiting envelope takes of the heap, with the views that wildcards build.
#include <gtest/gtest.h>
#include <malloc.h>

#include "core/match/unexpected_queue.hpp"

namespace orrery::core {
namespace {

constexpr double budget_bytes = 96;
constexpr std::uint32_t senders = 1000;

constexpr Shape exact{0, false};
constexpr Shape any_source{0, true};
constexpr Shape any_tag{~0ULL, false};
constexpr Shape anything{~0ULL, true};

/// Each sender counts its messages.
Envelope with_shared_tags(std::uint32_t number) {
  return Envelope{.tag = {number / senders}, .source = wire::PeerId::unpack(number % senders)};
}

Envelope with_own_tag(std::uint32_t number) {
  return Envelope{.tag = {number}, .source = wire::PeerId::unpack(number % senders)};
}

/// The most that the heap has grown by, in bytes that are used or in all that it has taken.
class HeapGrowth {
 public:
  void sample() {
    const auto now = ::mallinfo2();
    for (const auto part : {&mallinfo2::arena, &mallinfo2::uordblks}) {
      peak_bytes_ = std::max(peak_bytes_, static_cast<double>(now.*part + now.hblkhd) -
                                              static_cast<double>(start_.*part + start_.hblkhd));
    }
  }
  [[nodiscard]] double peak_bytes() const { return peak_bytes_; }

 private:
  const struct mallinfo2 start_ = ::mallinfo2();
  double peak_bytes_ = 0;
};

/// Receives of each shape look into the queue when half of it has come, and when all has.
/// They then take turns to drain it.
double bytes_per_envelope(Envelope (*traffic)(std::uint32_t), const std::vector<Shape>& shapes,
                          std::uint32_t depth) {
  HeapGrowth growth;
  UnexpectedQueue queue;
  const auto find = [&](const Shape& shape, std::uint32_t number) {
    return queue.find(shape.pattern_for(traffic(number).source, traffic(number).tag));
  };
  for (std::uint32_t number = 0; number < depth; ++number) {
    queue.push(traffic(number));
    if (number != depth / 2 + 1 && number != depth - 1) continue;
    for (const Shape& shape : shapes) {
      // A view is built once walks have added up.
      for (std::uint32_t back = 0; back < 40; ++back) {
        EXPECT_NE(find(shape, number - back), no_index);
        queue.find(shape.pattern_for(wire::PeerId::unpack(senders + back), Tag{depth + back}));
      }
      growth.sample();
    }
  }
  for (std::uint32_t number = depth; number-- > 0;) {
    const PoolIndex found = find(shapes[number % shapes.size()], number);
    if (found != no_index) queue.take(found);
    if (number % 16384 == 1) growth.sample();
  }
  return growth.peak_bytes() / depth;
}

/// Tables grow in steps, so the depths are spread over one step.
void expect_within_budget(const std::vector<Shape>& shapes) {
  for (const auto traffic : {with_shared_tags, with_own_tag}) {
    for (const std::uint32_t depth : {250'000, 265'000, 280'000, 295'000}) {
      const double bytes = bytes_per_envelope(traffic, shapes, depth);
      if (bytes == 0) GTEST_SKIP() << "a sanitizer's heap can't be weighed";
      EXPECT_GT(bytes, sizeof(Envelope));
      EXPECT_LT(bytes, budget_bytes) << "at a depth of " << depth;
    }
  }
}

TEST(Footprint, AnEnvelopeIsWithinItsBudgetUnderEachShape) {
  for (const Shape& shape : {exact, any_source, any_tag, anything, Shape{3ULL << 32, true}})
    expect_within_budget({shape});
}

TEST(Footprint, AnEnvelopeIsWithinItsBudgetUnderAllWildcardsAtOnce) {
  expect_within_budget({exact, any_source, any_tag, anything});
  expect_within_budget({anything, any_tag, any_source, exact});
}

}  // namespace
}  // namespace orrery::core

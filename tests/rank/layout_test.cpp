#include <gmock/gmock.h>

#include <set>

#include "ipc/own_memory.hpp"
#include "rank/layout/bindings.hpp"
#include "rank/layouts.hpp"
#include "rank/memory/page_check.hpp"

namespace orrery::rank {
namespace {

using test::KnownLayout;
using testing::HasSubstr;

/// Its strides may be negative or zero, and its blocks may be empty, interleave or overlap.
KnownLayout random_layout(std::mt19937_64& random) {
  std::vector<Block> blocks(1 + random() % 3);
  for (Block& block : blocks) block = {2000 + random() % 40, random() % 6};
  KnownLayout known = KnownLayout::listed(blocks);
  for (auto depth = random() % 5; depth > 0; --depth) {
    const std::ptrdiff_t reach = random() % 2 == 0 ? 8 : 160;
    known = known.repeated(1 + random() % 4, std::uniform_int_distribution(-reach, reach)(random));
  }
  return known;
}

std::vector<std::byte> random_bytes(std::size_t length, std::mt19937_64& random) {
  std::vector<std::byte> bytes(length);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  return bytes;
}

std::string refusal_of(const Result<Layout>& made) {
  return !made && made.error().cause == Cause::bad_argument ? made.error().message() : "";
}

TEST(Layouts, KnowTheirSizeExtentAndOverlapExactly) {
  std::mt19937_64 random(1);
  int overlapping = 0;
  constexpr int trials = 5000;
  for (int trial = 0; trial < trials; ++trial) {
    const KnownLayout known = random_layout(random);
    std::set<std::size_t> bytes;
    std::size_t size = 0;
    for (const Block& block : known.blocks) {
      for (std::size_t byte = 0; byte < block.length; ++byte) bytes.insert(block.offset + byte);
      size += block.length;
    }
    ASSERT_EQ(known.layout.size(), size) << trial;
    ASSERT_EQ(known.layout.extent(), bytes.empty() ? 0 : *bytes.rbegin() + 1) << trial;
    ASSERT_EQ(LayoutHandles::state(known.layout)->overlaps(), bytes.size() < size) << trial;
    overlapping += bytes.size() < size ? 1 : 0;
  }
  EXPECT_GT(overlapping, trials / 5);
  EXPECT_LT(overlapping, trials * 4 / 5);
}

TEST(Layouts, AnyPartIsTheSameToTheLibraryAndToTheAgent) {
  install_fault_guard();
  const test::OwnMemory own;
  const std::array agents{*own.open(true, layout_directory_address()),
                          *own.open(false, layout_directory_address())};
  std::mt19937_64 random(2);
  const std::vector<std::byte> array = random_bytes(64 * kibibyte, random);
  for (int trial = 0; trial < 2000; ++trial) {
    const KnownLayout known =
        trial < 20 ? KnownLayout::scattered(9000 + trial, 9) : random_layout(random);
    const ipc::RankMemory& agent = agents[trial % 2];
    const std::vector<std::byte> packed = known.pack(array);
    const std::size_t start = random() % (packed.size() + 1);
    const std::size_t length = random() % (packed.size() - start + 1);
    const ByteView wanted = ByteView{packed}.subspan(start, length);

    const auto source = PackedBuffer::bind(array, known.layout, Use::read);
    std::vector<std::byte> by_library(length);
    std::vector<std::byte> by_agent(length);
    ASSERT_TRUE(copy_buffer(by_library.data(), source->bytes.subspan(start, length)));
    ASSERT_TRUE(agent.read(test::address_of(source->bytes.data()) + start, by_agent));
    ASSERT_TRUE(std::ranges::equal(by_library, wanted) && by_agent == by_library) << trial;

    std::vector<std::byte> landed(known.layout.extent());
    const auto target = PackedBuffer::bind(landed, known.layout, Use::write);
    if (!target) continue;
    const std::size_t end = start + length;
    ASSERT_TRUE(agent.write(test::address_of(target->bytes.data()) + start, wanted));
    ASSERT_TRUE(fill_buffer(target->bytes.data(), ByteView{packed}.first(start)));
    ASSERT_TRUE(landed == known.spread(ByteView{packed}.first(end))) << trial;
    ASSERT_TRUE(fill_buffer(target->bytes.data() + end, ByteView{packed}.subspan(end)));
    ASSERT_TRUE(landed == known.spread(packed)) << trial;
  }
}

TEST(Layouts, ASubarrayIsABoxInRowMajorOrder) {
  install_fault_guard();
  std::mt19937_64 random(3);
  const std::vector<std::byte> array = random_bytes(std::size_t{4} * 5 * 6 * 7 * 2, random);
  const std::array<Axis, 4> axes{{{4, 1, 2}, {5, 0, 5}, {6, 2, 3}, {7, 3, 4}}};
  const KnownLayout by_hand = KnownLayout::listed({{std::size_t{210 + 14 + 3} * 2, 8}})
                                  .repeated(3, 14)
                                  .repeated(5, 84)
                                  .repeated(2, 420);
  const auto buffer = PackedBuffer::bind(array, Layout::subarray(2, axes).value(), Use::read);
  std::vector<std::byte> packed(buffer->bytes.size());
  ASSERT_TRUE(copy_buffer(packed.data(), buffer->bytes));
  EXPECT_EQ(packed, by_hand.pack(array));
}

TEST(Layouts, OneWithoutGapsIsAPlainBuffer) {
  std::vector<std::byte> array(1000);
  const std::array<Axis, 3> planes{{{5, 2, 2}, {10, 0, 10}, {10, 0, 10}}};
  const auto buffer = PackedBuffer::bind(array, Layout::subarray(2, planes).value(), Use::write);
  EXPECT_EQ(buffer->bytes.data(), &array[400]);
  EXPECT_EQ(buffer->bytes.size(), 400);
}

TEST(Layouts, AHugeTransposeIsJudgedWithoutListingItsBlocks) {
  constexpr std::ptrdiff_t side = 300'000;
  const Layout column = Layout::strided(side, 8, 8 * side).value();
  EXPECT_FALSE(LayoutHandles::state(column.repeated(side, 8).value())->overlaps());
  EXPECT_TRUE(LayoutHandles::state(column.repeated(side + 1, 8).value())->overlaps());
}

TEST(Layouts, ImpossibleOnesAreRefused) {
  EXPECT_THAT(refusal_of(Layout::strided(SIZE_MAX, 8, 16)), HasSubstr("terabyte"));
  EXPECT_THAT(refusal_of(Layout::strided(1, SIZE_MAX, 0)), HasSubstr("terabyte"));
  EXPECT_THAT(refusal_of(Layout::strided(5, 8, PTRDIFF_MAX / 2 + 1)), HasSubstr("beyond"));
  EXPECT_THAT(refusal_of(Layout::strided(1, 8, 0, SIZE_MAX - 3)), HasSubstr("beyond"));
  EXPECT_THAT(refusal_of(Layout::strided(3, 8, -16, 31)), HasSubstr("before"));
  EXPECT_THAT(refusal_of(Layout::strided(3, 8, PTRDIFF_MIN)), HasSubstr("before"));
  EXPECT_THAT(refusal_of(Layout::subarray(8, std::array{Axis{4, 2, 3}})), HasSubstr("axis"));
  EXPECT_THAT(refusal_of(Layout::subarray(8, std::array{Axis{4, SIZE_MAX, 2}})), HasSubstr("axis"));
  EXPECT_THAT(refusal_of(Layout::subarray(8, std::array{Axis{SIZE_MAX / 8, 0, 1}})),
              HasSubstr("larger"));
  EXPECT_TRUE(Layout::subarray(1, std::vector(7, Axis{3, 0, 2})));
  EXPECT_THAT(refusal_of(Layout::subarray(1, std::vector(8, Axis{3, 0, 2}))), HasSubstr("six"));
}

TEST(Layouts, AnAddressLeadsNowhereOnceItsBindingHasEnded) {
  const test::OwnMemory own;
  const ipc::RankMemory agent = *own.open(true, layout_directory_address());
  std::vector<std::byte> array(64);
  const std::vector ones(8, std::byte{1});
  const ByteSpan stale = PackedBuffer::bind(array, *Layout::strided(4, 2, 16), Use::write)->bytes;
  EXPECT_FALSE(fill_buffer(stale.data(), ones));
  EXPECT_FALSE(is_usable(stale, Use::read));
  EXPECT_FALSE(agent.write(test::address_of(stale.data()), ones));
  EXPECT_FALSE(agent.write(wire::packed_address(wire::binding_limit - 1), ones));
  EXPECT_EQ(array, std::vector<std::byte>(64));
}

TEST(Layouts, TheAgentSurvivesAnyShape) {
  const test::OwnMemory own;
  wire::Shape shape;
  const std::uint64_t directory = test::address_of(&shape);
  const ipc::RankMemory agent = *own.open(true, test::address_of(&directory));
  std::mt19937_64 random(4);
  std::array<wire::ListedBlock, 4> list;
  const std::array<std::uint64_t, 8> values{
      0, 1, 2, 4, 16, UINT64_MAX, wire::packed_address(0), test::address_of(&list)};
  const auto any = [&] { return values[random() % values.size()]; };
  std::array<int, 2> outcomes{};
  for (int trial = 0; trial < 5000; ++trial) {
    shape = {any(), any(), any(), any()};
    for (auto& dimension : shape.dimensions) dimension = {any(), any()};
    for (auto& block : list) block = {any(), any()};
    std::array<std::byte, 24> into{};
    ++outcomes[agent.read(wire::packed_address(0) + random() % 8, into) ? 1 : 0];
  }
  EXPECT_THAT(outcomes, testing::Each(testing::Gt(0)));
}

}  // namespace
}  // namespace orrery::rank

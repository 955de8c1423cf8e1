// One slice between two lanes with checksums, through a network that the test plays.
#include <gtest/gtest.h>

#include "ipc/own_memory.hpp"
#include "net/bulk/bulk_lanes.hpp"
#include "os/socket.hpp"
#include "os/socket_pair.hpp"
#include "rank/memory/courier.hpp"

namespace orrery::net {
namespace {

enum class Way : std::uint8_t { staged, mapped, couriers, guarded };

constexpr std::size_t header_bytes = sizeof(wire::Sealed<wire::SliceHeader>);
constexpr std::size_t trailer_bytes = sizeof(wire::Sealed<wire::SliceTrailer>);
constexpr std::size_t slice_bytes = 1'200'001;
constexpr std::size_t nowhere = SIZE_MAX;
constexpr std::uint32_t seed = 5;

class LaneDamage : public testing::TestWithParam<Way> {
 protected:
  LaneDamage() {
    for (std::size_t index = 0; index < source.size(); ++index)
      source[index] = std::byte(1 + index % 251);
    if (GetParam() != Way::couriers) return;
    couriers.open(1, *channel, ::getpid(), memory);
    const std::vector<int> ends = couriers.rank_ends();
    courier.emplace(channel->errands[0], Descriptor(::dup(ends.at(0))), Descriptor(::dup(ends[1])));
  }

  SliceEnd end_in(ByteSpan buffer) {
    const core::SliceJob job{.slice = {7},
                             .memory = {test::address_of(buffer.data()), buffer.size()},
                             .registered = true,
                             .may_lend = is_constant,
                             .is_constant = is_constant,
                             .guarded = GetParam() == Way::guarded};
    return {job, &memory, &couriers};
  }

  /// Changes the byte of the lane at `place`. Returns whether the slice has landed, or else the
  /// lane has broken. The sockets are small, so that most calls move only a part of what they are
  /// given.
  bool carry(BulkLanes& lanes, std::size_t place) {
    std::ranges::fill(target, std::byte{0});
    test::SocketPair outward;
    test::SocketPair inward;
    lanes.board().expect(machine, end_in(target));
    lanes.dialled(machine, lanes.send(machine, end_in(source)).value(), std::move(outward.near),
                  senders_seed);
    lanes.accepted(machine, std::move(inward.far), seed);
    std::vector<std::byte> wire(header_bytes + slice_bytes + trailer_bytes);
    std::vector<Event> events;
    for (std::size_t read = 0, written = 0;; between_steps()) {
      lanes.workers().dispatch();
      lanes.workers().work_here(128 * kibibyte);
      const std::size_t before = read;
      read += os::receive_some(outward.far, ByteSpan{wire}.subspan(read)).value_or(0);
      if (before <= place && place < read) wire[place] ^= std::byte{0x20};
      const ByteView unwritten = ByteView{wire}.first(read).subspan(written);
      written += os::send_some(inward.near, unwritten).value_or(0);
      lanes.board().take_events(events);
      const auto end = std::ranges::find_if(
          events, [](const Event& event) { return event.kind != Event::Kind::sent; });
      if (end == events.end()) continue;
      EXPECT_EQ(end->cause, Cause::none);
      lanes.disconnect(machine);
      return end->kind == Event::Kind::landed;
    }
  }

  bool carry(std::size_t place) {
    BulkLanes lanes(cores, {}, true);
    return carry(lanes, place);
  }

  bool target_is_untouched() { return std::ranges::count(target, std::byte{0}) == slice_bytes; }

  const wire::MachineId machine{1};
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  const Mapping ordinary = test::map_pages(own.arena.bytes().size() / page_bytes);
  const ByteSpan pool = GetParam() == Way::mapped ? own.arena.bytes() : ordinary.bytes();
  const ByteSpan source = pool.first(slice_bytes);
  const ByteSpan target = pool.last(slice_bytes);
  bool is_constant = true;
  std::uint32_t senders_seed = seed;
  std::function<void()> between_steps = [] {};
  std::unique_ptr<ipc::Channel> channel = std::make_unique<ipc::Channel>();
  ipc::Couriers couriers;
  std::optional<rank::Courier> courier;
  // The only core is the control thread's, so all turns are taken on this thread.
  ipc::Cores cores{wire::CoreLayout::spare, ipc::CoreSet().set(::sched_getcpu())};
};

TEST_P(LaneDamage, ASoundSliceLands) {
  // A courier that a loaded host keeps waiting is done without for a while.
  do {
    ASSERT_TRUE(carry(nowhere));
    ASSERT_TRUE(std::ranges::equal(source, target));
  } while (courier && channel->errands[0].answered < 20);
}

TEST_P(LaneDamage, ADamagedHeaderChoosesNoBuffer) {
  for (std::size_t place = 0; place < header_bytes; ++place) {
    EXPECT_FALSE(carry(place)) << place;
    EXPECT_TRUE(target_is_untouched()) << place;
  }
}

TEST_P(LaneDamage, NorDoesASoundSliceOfAnotherConnection) {
  ++senders_seed;
  EXPECT_FALSE(carry(nowhere));
  EXPECT_TRUE(target_is_untouched());
}

TEST_P(LaneDamage, DamageInTheBodyOrTrailerBreaksTheLaneAndReachesNoRegion) {
  const std::size_t body_end = header_bytes + slice_bytes;
  for (std::size_t place = header_bytes; place < body_end + trailer_bytes;
       place = std::min(place + 99'991, std::max(place + 1, body_end - 1))) {
    EXPECT_FALSE(carry(place)) << place;
    EXPECT_TRUE(GetParam() != Way::guarded || target_is_untouched()) << place;
  }
}

TEST_P(LaneDamage, ARegionThatChangesWhileItIsReadIsNoDamage) {
  is_constant = false;
  between_steps = [this, round = 0]() mutable { std::ranges::fill(source, std::byte(++round)); };
  EXPECT_TRUE(carry(nowhere));
  EXPECT_NE(target.front(), target.back());
}

/// A program that breaks the rule on its buffers must not cut off its machine.
TEST_P(LaneDamage, AfterTwoBreaksBuffersThatChangeGetThrough) {
  between_steps = [this, round = 0]() mutable {
    for (const ByteSpan buffer : {source, target}) std::ranges::fill(buffer, std::byte(++round));
  };
  while (true) {
    BulkLanes lanes(cores, {}, true);
    const Instant start = Clock::now();
    for (int breaks = 0; breaks < 2; ++breaks) ASSERT_FALSE(carry(lanes, 0));
    const std::uint64_t staged_before = lanes.board().staged_bytes;
    const bool landed = carry(lanes, nowhere);
    if (Clock::now() - start >= LaneBreaks::time_of_copies) continue;  // The host is loaded.
    EXPECT_TRUE(landed);
    EXPECT_EQ(lanes.board().staged_bytes - staged_before, 2 * slice_bytes);
    return;
  }
}

INSTANTIATE_TEST_SUITE_P(BulkLanes, LaneDamage,
                         testing::Values(Way::staged, Way::mapped, Way::couriers, Way::guarded));

}  // namespace
}  // namespace orrery::net

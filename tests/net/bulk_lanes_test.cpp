#include "net/bulk/bulk_lanes.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include "ipc/own_memory.hpp"
#include "os/socket.hpp"

namespace orrery::net {
namespace {

enum class Way : std::uint8_t { local, network, checked };

/// One set of lanes that is both ends. The parameters are the way, and whether memory is mapped.
class Lanes : public testing::TestWithParam<std::tuple<Way, bool>> {
 protected:
  static constexpr std::size_t slice_count = 12;
  static constexpr std::size_t slice_bytes = 600'001;

  Lanes() {
    for (std::size_t index = 0; index < source.size(); ++index)
      source[index] = std::byte(index % 251);
  }

  SliceEnd end_in(ByteSpan buffer, std::size_t slice) {
    const wire::Extent extent{test::address_of(&buffer[slice * slice_bytes]), slice_bytes};
    return {{.slice = {slice}, .slice_ack = slice, .memory = extent, .registered = true},
            &memory,
            nullptr,
            &late_users};
  }

  void start(const SliceEnd& from, const SliceEnd& to) {
    bulk_lanes.board().expect(machine, to);
    if (const auto lane = bulk_lanes.send(machine, from)) connect(*lane);
  }

  void connect(std::uint64_t lane) {
    Descriptor socket = os::local_address(listener).and_then(os::dial).value();
    ASSERT_TRUE(os::await(listener, POLLIN, Clock::now() + 1min));
    bulk_lanes.accepted(machine, os::accept_from(listener), 0);
    bulk_lanes.dialled(machine, lane, std::move(socket), 0);
  }

  void disconnect() {
    bulk_lanes.disconnect(machine);
    while (late_users > 0) std::this_thread::yield();
  }

  /// Each slice's outcome, once that many have both been sent and landed.
  std::map<std::uint64_t, Cause> await_slices(std::size_t count) {
    std::map<std::uint64_t, Cause> landed;
    std::vector<Event> events;
    const Instant deadline = Clock::now() + 1min;
    for (std::size_t sent = 0;
         (landed.size() < count || sent < count) && Clock::now() < deadline;) {
      bulk_lanes.workers().dispatch();
      bulk_lanes.workers().work_here(128 * kibibyte);
      std::this_thread::yield();
      bulk_lanes.board().take_events(events);
      for (const Event& event : events) {
        EXPECT_NE(event.kind, Event::Kind::broke);
        if (event.kind == Event::Kind::sent) ++sent;
        if (event.kind == Event::Kind::landed) landed[event.number] = event.cause;
      }
    }
    EXPECT_GE(landed.size(), count);
    return landed;
  }

  const Way way = std::get<0>(GetParam());
  const wire::MachineId machine{way != Way::local};
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  const Mapping ordinary = test::map_pages(own.arena.bytes().size() / page_bytes);
  const ByteSpan pool = std::get<1>(GetParam()) ? own.arena.bytes() : ordinary.bytes();
  const ByteSpan source = pool.first(slice_count * slice_bytes);
  const ByteSpan target = pool.last(slice_count * slice_bytes);
  const Descriptor listener = os::resolve("127.0.0.1").and_then(os::listen_at).value();
  std::atomic<int> late_users = 0;
  ipc::Cores cores{wire::CoreLayout::unknown, {}};
  BulkLanes bulk_lanes{cores, {}, way == Way::checked};
};

TEST_P(Lanes, CarrySlicesSideBySide) {
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    start(end_in(source, slice), end_in(target, slice));
  }
  for (const auto& [slice, cause] : await_slices(slice_count)) EXPECT_EQ(cause, Cause::none);
  EXPECT_EQ(std::memcmp(source.data(), target.data(), source.size()), 0);
}

TEST_P(Lanes, WhileRanksComputeAReceiverTakesNoTurnForAPartOfTheRest) {
  if (way != Way::network) GTEST_SKIP() << "the test plays a sender without checksums";
  LaneBoard board;
  const Descriptor sender = os::local_address(listener).and_then(os::dial).value();
  ASSERT_TRUE(os::await(listener, POLLIN, Clock::now() + 1min));
  ReceivingLane lane(board, machine, 1, os::accept_from(listener), 0, {});
  lane.start();
  const auto takes_turn_after = [&](ByteView bytes, Duration patience) {
    EXPECT_TRUE(os::send_all(sender, bytes, Clock::now() + 1min));
    std::array<epoll_event, 1> events;
    if (board.poller.wait(events, patience).empty()) return false;
    std::vector<std::byte> scratch(64 * kibibyte);
    while (lane.take_turn(scratch, 1).still_ready) continue;
    return true;
  };
  const ByteView body = source.first(3000);
  for (const bool computes : {true, false, true}) {
    board.turns_delay_ranks = computes;
    SliceEnd end = end_in(target, 0);
    end.job.memory.length = body.size();
    board.expect(machine, end);
    const auto header = wire::Sealed<wire::SliceHeader>::of({{0}, 3000}, 0);
    const auto trailer =
        wire::Sealed<wire::SliceTrailer>::of({.source = wire::SourceState::intact}, 0);
    ASSERT_TRUE(takes_turn_after(bytes_of(header), 1min));
    EXPECT_EQ(takes_turn_after(body, computes ? 20ms : 1min), !computes);
    ASSERT_TRUE(takes_turn_after(bytes_of(trailer), 1min));
    std::vector<Event> events;
    board.take_events(events);
    ASSERT_EQ(events.size(), 1);
    EXPECT_EQ(events[0].kind, Event::Kind::landed);
  }
  EXPECT_TRUE(std::ranges::equal(body, target.first(body.size())));
}

TEST_P(Lanes, NoSliceWaitsForADialThatHangs) {
  // Only the last dial ever gets through.
  std::optional<std::uint64_t> last_dial;
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    if (slice == slice_count / 2 && last_dial) connect(*last_dial);
    bulk_lanes.board().expect(machine, end_in(target, slice));
    if (const auto lane = bulk_lanes.send(machine, end_in(source, slice))) last_dial = lane;
  }
  for (const auto& [slice, cause] : await_slices(slice_count)) EXPECT_EQ(cause, Cause::none);
  EXPECT_EQ(std::memcmp(source.data(), target.data(), source.size()), 0);
}

TEST_P(Lanes, ABadBufferFailsItsOwnSliceOnly) {
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    SliceEnd from = end_in(source, slice);
    SliceEnd to = end_in(target, slice);
    if (slice < 2) (slice == 0 ? from : to).job.memory.address = 8;
    start(from, to);
  }
  auto outcomes = await_slices(slice_count);
  EXPECT_NE(outcomes[0], Cause::none);
  EXPECT_NE(outcomes[1], Cause::none);
  for (std::size_t slice = 2; slice < slice_count; ++slice) EXPECT_EQ(outcomes[slice], Cause::none);
  const std::size_t spoiled = 2 * slice_bytes;
  EXPECT_EQ(std::memcmp(&source[spoiled], &target[spoiled], source.size() - spoiled), 0);
}

TEST_P(Lanes, AGuardedTargetGetsItsSourcesBytesOrNone) {
  std::ranges::fill(target, std::byte{0xc5});
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    SliceEnd from = end_in(source, slice);
    SliceEnd to = end_in(target, slice);
    to.job.guarded = true;
    if (slice == 0) from.job.memory.address = 8;
    start(from, to);
  }
  EXPECT_NE(await_slices(slice_count)[0], Cause::none);
  EXPECT_EQ(std::ranges::count(target.first(slice_bytes), std::byte{0xc5}), slice_bytes);
  EXPECT_EQ(std::memcmp(&source[slice_bytes], &target[slice_bytes], source.size() - slice_bytes),
            0);
}

/// The core fetches the rest again, and a write must not store any byte twice.
TEST_P(Lanes, AfterADisconnectTheBoardKnowsHowMuchOfAGuardedSliceWasStored) {
  if (way == Way::local) GTEST_SKIP() << "the lane within a machine is never disconnected";
  std::ranges::fill(target, std::byte{0xff});
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    SliceEnd to = end_in(target, slice);
    to.job.guarded = true;
    start(end_in(source, slice), to);
  }
  await_slices(1);
  disconnect();
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    const ByteSpan place = target.subspan(slice * slice_bytes, slice_bytes);
    const auto untouched = std::ranges::find(place, std::byte{0xff});
    EXPECT_EQ(bulk_lanes.board().take_stored_bytes({slice}), untouched - place.begin());
  }
}

TEST_P(Lanes, NothingIsWrittenAfterADisconnect) {
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    start(end_in(source, slice), end_in(target, slice));
  }
  bulk_lanes.workers().dispatch();
  disconnect();
  std::memset(target.data(), 0, target.size());
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(std::memcmp(target.data(), std::vector<char>(target.size()).data(), target.size()), 0);
}

TEST_P(Lanes, EveryStrandedEndIsReleasedByAnEvent) {
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    start(end_in(source, slice), end_in(target, slice));
  }
  await_slices(1);
  LaneBoard& board = bulk_lanes.board();
  const auto stranded = [&] {
    int count = 0;
    for (std::uint64_t slice = 0; slice < slice_count; ++slice)
      count += int{board.still_reads(slice)} + int{board.still_stores({slice})};
    return count;
  };
  bulk_lanes.disconnect(machine);
  std::vector<Event> events;
  for (const Instant deadline = Clock::now() + 1min; stranded() > 0 && Clock::now() < deadline;) {
    board.take_events(events);
    for (const Event& event : events) board.note_delivery(event);
  }
  EXPECT_EQ(stranded(), 0);
  std::ranges::fill(target, std::byte{0});
  while (late_users > 0) std::this_thread::yield();
  EXPECT_EQ(std::ranges::count(target, std::byte{0}), target.size());
}

TEST_P(Lanes, ARecalledSliceIsSentOnceAndWritesNothingLater) {
  if (way != Way::local) GTEST_SKIP() << "only the slices within a machine are recalled";
  for (std::size_t slice = 1; slice < slice_count; ++slice) {
    start(end_in(source, slice), end_in(target, slice));
  }
  bulk_lanes.workers().dispatch();
  std::size_t landed = 0;
  for (std::size_t slice = 1; slice < slice_count; ++slice) landed += !bulk_lanes.recall({slice});
  while (late_users > 0) std::this_thread::yield();
  std::memset(target.data(), 0, target.size());

  std::map<Event::Kind, std::size_t> counts;
  std::vector<Event> events;
  const Instant deadline = Clock::now() + 1min;
  while ((counts[Event::Kind::sent] < slice_count - 1 || counts[Event::Kind::landed] < landed) &&
         Clock::now() < deadline) {
    bulk_lanes.workers().dispatch();
    bulk_lanes.workers().work_here(128 * kibibyte);
    bulk_lanes.board().take_events(events);
    for (const Event& event : events) ++counts[event.kind];
  }
  EXPECT_EQ(counts[Event::Kind::sent], slice_count - 1);
  EXPECT_EQ(counts[Event::Kind::landed], landed);
  EXPECT_EQ(std::memcmp(target.data(), std::vector<char>(target.size()).data(), target.size()), 0);
}

TEST(BulkLanes, AMachineGetsTheLanesThatItIsDueFromTwoToEight) {
  for (const auto& [due, expected] : {std::pair{0U, 2}, {5, 5}, {256, 8}}) {
    ipc::Cores cores(wire::CoreLayout::unknown, {});
    BulkLanes bulk_lanes{cores, {}, false};
    int lanes = 0;
    while (bulk_lanes.add_lane({1}, {.lanes_due = due})) ++lanes;
    EXPECT_EQ(lanes, expected);
  }
}

TEST(BulkLanes, ShortSlicesShareATurn) {
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  // The only core is the control thread's, so no worker takes a turn.
  ipc::Cores cores(wire::CoreLayout::spare, ipc::CoreSet().set(::sched_getcpu()));
  BulkLanes bulk_lanes{cores, {}, false};
  const wire::Extent page{test::address_of(own.arena.bytes().data()), page_bytes};
  for (std::uint64_t slice = 0; slice < 8; ++slice) {
    bulk_lanes.board().expect(
        {}, {{.slice = {slice}, .memory = {page.address + page_bytes, page_bytes}}, &memory});
    bulk_lanes.send({}, {{.slice = {slice}, .memory = page}, &memory});
  }
  bulk_lanes.workers().dispatch();
  ASSERT_TRUE(bulk_lanes.workers().has_backlog());
  bulk_lanes.workers().work_here(128 * kibibyte);
  std::vector<Event> events;
  bulk_lanes.board().take_events(events);
  EXPECT_EQ(std::ranges::count(events, Event::Kind::sent, &Event::kind), 4);
}

TEST(BulkLanes, PagesThatAreReplacedInTheMiddleOfASliceAreUsedForTheRest) {
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  // The only core is the control thread's, so the slice moves only when the test says so.
  ipc::Cores cores(wire::CoreLayout::spare, ipc::CoreSet().set(::sched_getcpu()));
  BulkLanes bulk_lanes{cores, {}, false};
  const ByteSpan source = own.arena.bytes().first(mebibyte);
  const ByteSpan target = own.arena.bytes().last(mebibyte);
  const auto end_in = [&](ByteSpan bytes) {
    const wire::Extent extent{test::address_of(bytes.data()), bytes.size()};
    return SliceEnd{{.slice = {1}, .memory = extent, .registered = true}, &memory};
  };
  bulk_lanes.board().expect({}, end_in(target));
  bulk_lanes.send({}, end_in(source));
  bulk_lanes.workers().dispatch();
  for (const ByteSpan replaced : {target, source}) {
    bulk_lanes.workers().work_here(128 * kibibyte);
    ASSERT_NE(::mmap(replaced.data(), replaced.size(), PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
              MAP_FAILED);
    std::ranges::fill(source, std::byte{7});
    std::this_thread::sleep_for(5ms);
    bulk_lanes.workers().work_here(128 * kibibyte);
  }
  std::ranges::fill(source, std::byte{8});
  while (!bulk_lanes.board().has_events()) bulk_lanes.workers().work_here(128 * kibibyte);
  EXPECT_EQ(target[128 * kibibyte], std::byte{7});
  EXPECT_EQ(target.back(), std::byte{8});
}

INSTANTIATE_TEST_SUITE_P(BulkLanes, Lanes,
                         testing::Combine(testing::Values(Way::local, Way::network, Way::checked),
                                          testing::Bool()));

/// Nothing reads the sockets here: a lane that has sent its slice may be far from delivering it.
TEST(BulkLanes, IdleLanesTakeTurns) {
  const wire::MachineId machine{1};
  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  const wire::Extent extent{test::address_of(own.arena.bytes().data()), page_bytes};
  const Descriptor listener = os::resolve("127.0.0.1").and_then(os::listen_at).value();
  ipc::Cores cores(wire::CoreLayout::unknown, {});
  BulkLanes bulk_lanes(cores, {}, false);
  std::vector<Descriptor> far_ends;
  while (const auto lane = bulk_lanes.add_lane(machine, {.memory = extent, .lanes_due = 3})) {
    bulk_lanes.dialled(machine, *lane, os::local_address(listener).and_then(os::dial).value(), 0);
    ASSERT_TRUE(os::await(listener, POLLIN, Clock::now() + 1min));
    far_ends.push_back(os::accept_from(listener));
  }
  ASSERT_EQ(far_ends.size(), 3);

  std::vector<Event> sent;
  for (std::uint64_t slice = 0; slice < far_ends.size(); ++slice) {
    bulk_lanes.send(machine, {{.slice = {slice}, .memory = extent}, &memory});
    while (!bulk_lanes.board().has_events()) bulk_lanes.workers().dispatch();
    bulk_lanes.board().take_events(sent);
  }
  for (const Descriptor& socket : far_ends)
    EXPECT_TRUE(os::await(socket, POLLIN, Clock::now() + 10s));
}

}  // namespace
}  // namespace orrery::net

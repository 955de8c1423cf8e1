#include "rank/session/placer.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "base/descriptor.hpp"
#include "rank/memory/fault_guard.hpp"

namespace orrery::rank {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr wire::PeerId slow{{1}, {0}};
constexpr wire::PeerId other{{1}, {1}};
constexpr wire::PeerId third{{2}, {0}};

/// Each report has a number. Message 0 from `slow` waits for the progress thread from the start.
class PlacerTest : public testing::Test, ReportSink {
 protected:
  PlacerTest() { deliver(0, slow, Caller::progress_thread); }

  void deliver(std::uint32_t number, wire::PeerId peer, Caller caller = Caller::application) {
    buffers[number] = UINT32_MAX;
    placer.set_caller(caller);
    placer.pass_on({.matched = 1,
                    .request = {number},
                    .peer = peer,
                    .unplaced = sizeof(number),
                    .address = reinterpret_cast<std::uintptr_t>(&buffers[number])},
                   bytes_of(number));
    placer.set_caller(Caller::application);
  }
  /// The news has that number, and the error which follows it the next.
  void lose(std::uint32_t number, wire::PeerId peer, Cause cause = Cause::peer_died) {
    placer.pass_on(wire::PeerReport{
        .change = PeerChange::lost, .cause = cause, .peer = peer, .serial = number});
    placer.pass_on(wire::CompletionReport{.cause = cause, .request = {number + 1}, .peer = peer});
  }
  std::vector<std::uint32_t> take_all() {
    placer.release();
    return std::exchange(taken, {});
  }
  void place_next() {
    std::unique_lock held(lock);
    placer.place_next(held, [](wire::RequestId, bool, ByteView) {});
  }

  void take_completion(const wire::CompletionReport& report) override {
    taken.push_back(report.request.value);
    EXPECT_TRUE(report.unplaced == 0 || buffers[taken.back()] == taken.back());
  }
  void take_peer_report(const wire::PeerReport& report) override { taken.push_back(report.serial); }
  void foresee(const wire::PeerReport& report) override { foreseen.push_back(report.serial); }

  std::array<std::uint32_t, 10> buffers{};
  std::vector<std::uint32_t> taken;
  std::vector<std::uint32_t> foreseen;
  std::atomic<std::uint32_t> progress_wanted = 0;
  SessionLock lock{progress_wanted};
  const ipc::MemoryMap memory_map = ipc::MemoryMap::of_this_process();
  Placer placer{*this, memory_map};
};

TEST_F(PlacerTest, OnlyTheLossOfItsSenderWaitsForAPayload) {
  deliver(1, slow);
  deliver(2, other);
  lose(10, slow);
  lose(20, other);
  EXPECT_THAT(take_all(), ElementsAre(1, 2, 20, 21));
  // The error that is held may be of a wildcard which accepts this, and that peer's loss follows.
  deliver(3, third);
  lose(30, third);
  EXPECT_THAT(take_all(), IsEmpty());
  EXPECT_THAT(foreseen, ElementsAre(10, 20, 30));
  place_next();
  deliver(4, other);
  EXPECT_THAT(taken, ElementsAre(0, 10, 11, 3, 30, 31, 4));
}

TEST_F(PlacerTest, ALossWaitsForTheSecondPayloadOnlyIfThatIsItsPeers) {
  deliver(1, other, Caller::progress_thread);
  lose(10, other);
  lose(20, third);
  EXPECT_THAT(take_all(), ElementsAre(20, 21));
  place_next();
  lose(30, slow);
  EXPECT_THAT(take_all(), ElementsAre(0, 30, 31));
  place_next();
  EXPECT_THAT(take_all(), ElementsAre(1, 10, 11));
}

TEST_F(PlacerTest, AnApplicationLeavesAbsentPagesToTheProgressThread) {
  const std::vector payload(2 * wire::inline_limit, std::byte{7});
  const Mapping fresh(
      {static_cast<std::byte*>(::mmap(nullptr, payload.size(), PROT_READ | PROT_WRITE,
                                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
       payload.size()});
  const wire::CompletionReport report{
      .request = {1}, .address = reinterpret_cast<std::uintptr_t>(fresh.bytes().data())};
  place_next();
  EXPECT_EQ(placer.place(report, payload, payload.size()), Placer::Copy::pending);
  place_next();
  EXPECT_TRUE(std::ranges::equal(fresh.bytes(), payload));
  EXPECT_EQ(placer.place(report, payload, payload.size()), Placer::Copy::done);
}

TEST_F(PlacerTest, NewsOfTheRanksOwnStopPassesNoPayload) {
  lose(10, other, Cause::self_stopped);
  deliver(1, third);
  EXPECT_THAT(take_all(), IsEmpty());
  place_next();
  EXPECT_THAT(take_all(), ElementsAre(0, 10, 11, 1));
}

TEST_F(PlacerTest, OtherReportsGoOnPassingWhileSomeAreHeld) {
  lose(10, slow);
  for (int count = 0; count < 40'000; ++count) {
    placer.pass_on(wire::CompletionReport{.request = {1}, .peer = other});
    ASSERT_THAT(take_all(), ElementsAre(1));
  }
  place_next();
  EXPECT_THAT(take_all(), ElementsAre(0, 10, 11));
}

TEST_F(PlacerTest, TheWatchdogFinishesNoRequest) {
  placer.set_caller(Caller::watchdog);
  lose(10, other);
  placer.set_caller(Caller::application);
  deliver(1, third);
  EXPECT_THAT(taken, IsEmpty());
  EXPECT_TRUE(placer.has_unjudged_reports());
  EXPECT_THAT(take_all(), ElementsAre(10, 11, 1));
}

TEST_F(PlacerTest, ANewAgentsNewsDoesNotWaitForTheOldOnesPayload) {
  lose(10, slow);
  EXPECT_THAT(take_all(), IsEmpty());
  placer.abandon();
  lose(20, slow);
  EXPECT_THAT(take_all(), ElementsAre(20, 21));
  place_next();
  EXPECT_THAT(take_all(), IsEmpty());
}

TEST_F(PlacerTest, EveryThreadFindsAShortMessagesBadBufferAtOnce) {
  install_fault_guard();
  const Mapping page(
      {static_cast<std::byte*>(::mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE,
                                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0)),
       page_bytes});
  ASSERT_EQ(::mprotect(page.bytes().data(), page_bytes, PROT_NONE), 0);
  const wire::CompletionReport report{
      .request = {1}, .address = reinterpret_cast<std::uintptr_t>(page.bytes().data())};
  for (const int advice : {MADV_NORMAL, MADV_DONTNEED}) {
    ASSERT_EQ(::madvise(page.bytes().data(), page_bytes, advice), 0);
    for (const Caller caller : {Caller::application, Caller::progress_thread, Caller::watchdog}) {
      placer.set_caller(caller);
      EXPECT_EQ(placer.place(report, bytes_of(report), sizeof(report)), Placer::Copy::bad_buffer);
    }
  }
}

}  // namespace
}  // namespace orrery::rank

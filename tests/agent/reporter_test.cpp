#include "agent/reporter.hpp"

#include <gtest/gtest.h>

#include <climits>
#include <numeric>
#include <thread>

#include "ipc/own_memory.hpp"

namespace orrery::agent {
namespace {

using test::address_of;

class ReporterTest : public testing::Test {
 protected:
  /// Completes request `number`, with that number as its payload.
  void complete(std::uint32_t number, const void* buffer) {
    reporter.complete({.request = {number}, .address = address_of(buffer)}, bytes_of(number));
  }
  void let_time_pass() {
    reporter.flush(now);
    reporter.flush(now += 10ms);
  }

  void hold_up(const void* stuck) {
    copier.holdup().enter();
    copier.holdup().begin();
    copier.holdup().cover({address_of(stuck), 1});
  }
  void lift() {
    copier.holdup().leave();
    ASSERT_TRUE(copier.lift());
    let_time_pass();
  }

  bool was_called() { return channel->progress_wanted.exchange(0) != 0; }

  /// Stands for a PeerReport among the numbers of requests.
  static constexpr std::uint32_t news = UINT32_MAX;
  std::vector<std::uint32_t> take_numbers() {
    std::vector<std::uint32_t> numbers;
    for (const auto& report : take_reports()) numbers.push_back(report.request.value);
    return numbers;
  }

  /// What the library does.
  std::vector<wire::CompletionReport> take_reports() {
    std::vector<wire::CompletionReport> reports;
    for (ByteView record; !(record = reader.read()).empty();) {
      const auto& report = reports.emplace_back(
          take<wire::CompletionReport>(record).value_or(wire::CompletionReport{.request = {news}}));
      copy_bytes(reinterpret_cast<std::byte*>(report.address), record.first(report.unplaced));
    }
    reader.release();
    return reports;
  }

  const test::OwnMemory own;
  const ipc::RankMemory memory = own.open().value();
  const std::unique_ptr<ipc::Channel> channel = std::make_unique<ipc::Channel>();
  ipc::RingReader reader{channel->reports};
  Porters porters{{.looks = INT_MAX, .looks_at_sleep = INT_MAX}};
  Copier copier{memory, porters};
  Reporter reporter{*channel, copier};
  Instant now;
};

TEST_F(ReporterTest, TheProgressThreadIsCalledForPayloadsThatTheRankLeavesLying) {
  std::uint32_t buffer = 0;
  complete(7, &buffer);
  reporter.flush(now);
  EXPECT_EQ(reporter.next_visit(now), now + Reporter::lying_limit);
  take_reports();
  complete(8, &buffer);
  reporter.flush(now += Reporter::lying_limit);
  EXPECT_FALSE(was_called());
  reporter.flush(now = reporter.next_visit(now).value());
  EXPECT_TRUE(was_called());
  EXPECT_EQ(reporter.next_visit(now), std::nullopt);
}

TEST_F(ReporterTest, NoReportThatDependsOnAHoldupGoesOutInIt) {
  std::uint32_t buffer = 0;
  hold_up(&buffer);
  complete(7, &buffer);
  reporter.complete_after_holdup({.request = {8}}, {});
  let_time_pass();
  EXPECT_FALSE(copier.lift());
  EXPECT_TRUE(take_reports().empty());
  lift();
  EXPECT_EQ(take_reports().size(), 2);
  EXPECT_EQ(buffer, 7);
}

TEST_F(ReporterTest, AHoldupKeepsEachPeersStoryInOrderAndLetsOthersPass) {
  constexpr wire::PeerId slow{{1}, {0}};
  constexpr wire::PeerId other{{1}, {1}};
  const auto deliver = [&](wire::PeerId peer, std::uint32_t number, const void* buffer) {
    reporter.complete(
        {.matched = 1, .request = {number}, .peer = peer, .address = address_of(buffer)},
        bytes_of(number));
  };
  const auto lose = [&](wire::PeerId peer, std::uint32_t number) {
    reporter.announce({.change = PeerChange::lost, .peer = peer});
    reporter.complete({.cause = Cause::peer_died, .request = {number}, .peer = peer}, {});
  };
  std::uint32_t stuck = 0;
  const auto free = std::make_unique<std::uint32_t>();
  complete(1, free.get());
  hold_up(&stuck);
  deliver(slow, 10, &stuck);
  deliver(other, 20, free.get());
  lose(slow, 12);
  lose(other, 22);
  let_time_pass();
  EXPECT_EQ(take_numbers(), (std::vector<std::uint32_t>{1, 20, news, 22}));
  EXPECT_EQ(*free, 20);
  // The error that is kept back may be of a wildcard which accepts this.
  deliver({{2}, {0}}, 30, free.get());
  let_time_pass();
  EXPECT_TRUE(take_numbers().empty());
  lift();
  EXPECT_EQ(take_numbers(), (std::vector<std::uint32_t>{10, news, 12, 30}));
  EXPECT_EQ(stuck, 10);
}

TEST_F(ReporterTest, TheEndOfALeavePassesNoPayload) {
  std::uint32_t buffer = 0;
  complete(1, &buffer);
  reporter.keep_order();
  hold_up(&buffer);
  complete(2, &buffer);
  reporter.complete({.request = {3}}, {});
  let_time_pass();
  EXPECT_EQ(take_numbers(), std::vector<std::uint32_t>{1});
  lift();
  EXPECT_EQ(take_numbers(), (std::vector<std::uint32_t>{2, 3}));
}

TEST_F(ReporterTest, PayloadsForARankThatTakesNothingAreBounded) {
  std::vector<std::byte> buffer(wire::inline_limit);
  const std::vector payload(buffer.size(), std::byte{7});
  std::uint32_t count = 0;
  for (; reporter.takes_payload(); ++count) {
    ASSERT_LT(count * payload.size(), 8 * mebibyte);
    reporter.complete({.request = {count}, .address = address_of(buffer.data())}, payload);
  }
  std::uint32_t taken = 0;
  for (reporter.flush(now); taken < count; reporter.flush(now)) {
    const auto reports = take_reports();
    ASSERT_FALSE(reports.empty());
    for (const auto& report : reports) ASSERT_EQ(report.request.value, taken++);
  }
  EXPECT_EQ(buffer, payload);
  EXPECT_TRUE(reporter.takes_payload());
}

/// The rank rings only for an agent that is asleep already.
TEST_F(ReporterTest, RoomMadeJustBeforeTheAgentSleepsIsNotOverlooked) {
  for (std::uint32_t number = 0; number < ipc::Ring::capacity / cache_line_bytes; ++number) {
    reporter.complete({.request = {number}}, {});
  }
  reporter.flush(now);
  EXPECT_EQ(reporter.next_visit(now), std::nullopt);
  take_reports();
  EXPECT_EQ(reporter.next_visit(now), now);
  reporter.flush(now);
  EXPECT_FALSE(take_reports().empty());
}

TEST_F(ReporterTest, TellsOnceOfEachFullRing) {
  constexpr std::uint32_t ringful = ipc::Ring::capacity / cache_line_bytes;
  for (std::uint32_t number = 0; number < 2 * ringful; ++number)
    reporter.complete({.request = {number}}, {});
  for (const bool full : {true, true, false}) {
    reporter.flush(now);
    EXPECT_EQ(was_called(), full);
    reporter.flush(now);
    EXPECT_FALSE(was_called());
    take_reports();
  }
}

TEST_F(ReporterTest, ReportsKeepTheirOrderWhileARankOnAnotherThreadComesAndGoes) {
  std::vector<std::uint32_t> buffers(40'000);
  std::atomic<bool> done = false;
  std::uint32_t sound = 0;
  std::jthread rank([&] {
    for (std::uint32_t next = 0; next < buffers.size(); std::this_thread::yield()) {
      for (const auto& report : take_reports()) {
        sound += report.request.value == next && buffers[next] == next;
        if (++next % 10'000 == 0) std::this_thread::sleep_for(20ms);
      }
    }
    done = true;
  });
  for (std::uint32_t number = 0; number < buffers.size(); ++number) {
    complete(number, &buffers[number]);
    if (number % 100 == 0) reporter.flush(now += 1ms);
  }
  for (; !done; std::this_thread::yield()) reporter.flush(now += 1ms);
  rank.join();
  EXPECT_EQ(sound, buffers.size());
}

}  // namespace
}  // namespace orrery::agent

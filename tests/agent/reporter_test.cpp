#include "agent/reporter.hpp"

#include <gtest/gtest.h>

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

  bool was_called() { return channel->progress_wanted.exchange(0) != 0; }

  /// What the library does.
  std::vector<wire::CompletionReport> take_reports() {
    std::vector<wire::CompletionReport> reports;
    for (ByteView record; !(record = reader.read()).empty();) {
      const auto& report = reports.emplace_back(take<wire::CompletionReport>(record).value());
      copy_bytes(reinterpret_cast<std::byte*>(report.address), record.first(report.unplaced));
    }
    reader.release();
    return reports;
  }

  const std::unique_ptr<ipc::Channel> channel = std::make_unique<ipc::Channel>();
  ipc::RingReader reader{channel->reports};
  Reporter reporter{*channel};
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

TEST_F(ReporterTest, EveryNoticeCanBeReadBeforeTheRoundEnds) {
  for (int count = 0; count < 4; ++count) {
    reporter.notify(bytes_of(wire::EchoNotice{}), {}, false);
    EXPECT_FALSE(reader.read().empty()) << count;
  }
}

TEST_F(ReporterTest, AnUrgentNoticeCallsTheProgressThreadOnlyIfNobodyLooks) {
  const auto notify = [&] {
    reporter.notify(bytes_of(wire::EchoNotice{}), {}, true);
    reporter.flush(now);
  };
  const auto read = [&] {
    while (!reader.read().empty()) reader.release();
  };
  notify();
  EXPECT_TRUE(was_called());

  channel->is_waiting.store(1);
  notify();
  EXPECT_FALSE(was_called());
  read();
  channel->is_waiting.store(0);

  for (const bool polls_on : {true, false}) {
    channel->has_looked.store(1);
    notify();
    EXPECT_FALSE(was_called());
    if (polls_on) read();
    reporter.flush(now += Reporter::urgent_lying_limit);
    EXPECT_EQ(was_called(), !polls_on);
  }
}

TEST_F(ReporterTest, TheLongestMessagesPassThroughAFullRingWholeAndInOrder) {
  constexpr std::uint8_t count = 20;
  const auto payload_of = [](std::uint8_t number) {
    return std::vector(number % 2 == 0 ? wire::payload_limit : number, std::byte{number});
  };
  for (std::uint8_t number = 0; number < count; ++number)
    reporter.notify(bytes_of(wire::Arrival{}), payload_of(number), false);
  for (std::uint8_t number = 0; number < count; ++number) {
    reporter.flush(now);
    ByteView record = reader.read();
    ASSERT_TRUE(take<wire::Arrival>(record));
    ASSERT_TRUE(std::ranges::equal(record, payload_of(number)));
    reader.release();
  }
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

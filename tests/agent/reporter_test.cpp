#include "agent/reporter.hpp"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

#include "transport/own_memory.hpp"

namespace orrery::agent {
namespace {

using test::address_of;
using Sender = wire::ArrivalReport::Sender;
using wire::RankStatus;

constexpr std::uint32_t ringful = transport::Ring::capacity / cache_line_bytes;

class ReporterTest : public testing::Test {
 protected:
  /// Completes request `number`, with that number as its payload.
  void complete(std::uint32_t number, const void* buffer) {
    reporter.complete({.request = {number}, .address = address_of(buffer)}, bytes_of(number));
  }
  /// Passes on a message that has that number as its tag and as its payload.
  void pass_on(std::uint32_t number, Sender sender = Sender::finished) {
    reporter.report(bytes_of(wire::ArrivalReport{.sender = sender, .tag = {number}}),
                    bytes_of(number));
  }
  void fill_ring() {
    for (std::uint32_t number = 0; number < ringful; ++number) reporter.complete({}, {});
  }

  /// Does what the library does, and returns the number of each report.
  std::vector<std::uint32_t> take_reports() {
    std::vector<std::uint32_t> numbers;
    for (ByteView record; !(record = reader.read()).empty();) {
      if (static_cast<wire::ReportKind>(record.front()) == wire::ReportKind::arrival) {
        const Tag tag = take<wire::ArrivalReport>(record).value().tag;
        EXPECT_EQ(tag.value, numbers.emplace_back(take<std::uint32_t>(record).value()));
        continue;
      }
      const auto report = take<wire::CompletionReport>(record).value();
      EXPECT_EQ(report.unplaced, record.size());
      copy_bytes(reinterpret_cast<std::byte*>(report.address), record);
      if (report.cause != Cause::none) failures.emplace(report.request.value, report.cause);
      numbers.push_back(report.request.value);
    }
    reader.release();
    return numbers;
  }

  /// Ends a round, and returns whether the reporter has rung the doorbell.
  bool rings() {
    reporter.flush();
    eventfd_t count = 0;
    return ::eventfd_read(doorbell.get(), &count) == 0;
  }
  /// The progress thread has run, and now sleeps or waits for its timer.
  void progress_thread_rests(bool asleep) {
    status.sleep = (status.sleep / RankStatus::sleep_step + 1) * RankStatus::sleep_step +
                   (asleep ? RankStatus::progress_thread_asleep : 0);
  }

  const test::OwnMemory own;
  const transport::RankMemory memory = own.open().value();
  const std::unique_ptr<transport::Channel> channel = std::make_unique<transport::Channel>();
  const Descriptor doorbell{::eventfd(0, EFD_NONBLOCK)};
  RankStatus status{};
  RingReader reader{channel->reports.view()};
  Reporter reporter{*channel, memory, status, doorbell};
  std::map<std::uint32_t, Cause> failures;
};

TEST_F(ReporterTest, APayloadInTheRingIsLeftToTheRank) {
  std::uint32_t buffer = 0;
  complete(7, &buffer);
  reporter.flush();
  EXPECT_EQ(buffer, 0);
  ASSERT_EQ(take_reports().size(), 1);
  EXPECT_EQ(std::exchange(buffer, 0), 7);
  reporter.flush();
  EXPECT_EQ(buffer, 0);
}

TEST_F(ReporterTest, APayloadThatFindsTheRingFullIsPlacedAtOnceAndNeverAgain) {
  fill_ring();
  std::uint32_t buffer = 0;
  complete(7, &buffer);
  EXPECT_EQ(std::exchange(buffer, 0), 7);
  reporter.flush();
  take_reports();
  reporter.flush();
  EXPECT_EQ(take_reports().back(), 7);
  EXPECT_EQ(buffer, 0);
}

TEST_F(ReporterTest, ABadBufferFailsItsOwnReportOnly) {
  fill_ring();
  std::uint32_t buffer = 0;
  complete(1, nullptr);
  complete(2, &buffer);
  for (int round = 0; round < 2; ++round) {
    reporter.flush();
    take_reports();
  }
  EXPECT_EQ(failures, (std::map<std::uint32_t, Cause>{{1, Cause::bad_buffer}}));
  EXPECT_EQ(buffer, 2);
}

TEST_F(ReporterTest, ThePayloadsOfCompletionsStayOutOfTheBacklog) {
  constexpr std::uint32_t count = 8000;
  const std::vector payload(wire::inline_limit, std::byte{7});
  std::vector<std::byte> buffer(payload.size());
  for (std::uint32_t number = 0; number < count; ++number)
    reporter.complete({.request = {number}, .address = address_of(buffer.data())}, payload);
  EXPECT_LE(reporter.backlog_bytes(), count * cache_line_bytes);
}

TEST_F(ReporterTest, NoReportOvertakesTheBacklog) {
  fill_ring();
  pass_on(1);
  reporter.flush();
  take_reports();
  std::uint32_t buffer = 0;
  complete(2, &buffer);
  pass_on(3);
  reporter.describe({});
  reporter.flush();
  std::vector<std::uint32_t> numbers = take_reports();
  std::erase(numbers, 0);
  EXPECT_EQ(numbers, (std::vector<std::uint32_t>{1, 2, 3}));
}

/// The rank rings only for an agent that is asleep already.
TEST_F(ReporterTest, RoomMadeJustBeforeTheAgentSleepsIsNotOverlooked) {
  fill_ring();
  reporter.flush();
  EXPECT_FALSE(reporter.can_catch_up());
  take_reports();
  EXPECT_TRUE(reporter.can_catch_up());
  reporter.flush();
  EXPECT_FALSE(take_reports().empty());
  EXPECT_FALSE(reporter.can_catch_up());
}

TEST_F(ReporterTest, ASleepingProgressThreadIsRungOnceForEachSleep) {
  for (int sleep = 0; sleep < 2; ++sleep) {
    progress_thread_rests(true);
    EXPECT_FALSE(rings());
    pass_on(1);
    EXPECT_TRUE(rings());
    pass_on(2);
    EXPECT_FALSE(rings());
  }
}

TEST_F(ReporterTest, WhatNobodyWaitsForIsLeftToTheTimer) {
  pass_on(1);
  reporter.complete({}, {});
  EXPECT_FALSE(rings());
}

TEST_F(ReporterTest, AWaitingSenderOrALossRingsAtOnce) {
  for (const Sender sender : {Sender::waits, Sender::provisional}) {
    pass_on(1, sender);
    EXPECT_TRUE(rings());
    progress_thread_rests(false);
  }
  reporter.report(bytes_of(wire::PeerReport{}), {});
  EXPECT_TRUE(rings());
}

TEST_F(ReporterTest, ARankThatWaitsInTheLibraryIsWokenThereInstead) {
  status.waiters = 1;
  channel->rank_asleep.store(1);
  pass_on(1, Sender::waits);
  EXPECT_FALSE(rings());
  EXPECT_EQ(channel->rank_asleep.load(), 0);
}

TEST_F(ReporterTest, EachRingfulRingsOnce) {
  fill_ring();
  fill_ring();
  for (const bool much_is_unread : {true, true, false}) {
    EXPECT_EQ(rings(), much_is_unread);
    EXPECT_FALSE(rings());
    take_reports();
    progress_thread_rests(false);
  }
}

TEST_F(ReporterTest, ReportsKeepTheirOrderWhileARankOnAnotherThreadComesAndGoes) {
  std::vector<std::uint32_t> buffers(40'000);
  std::atomic<bool> done = false;
  std::uint32_t sound = 0;
  std::jthread rank([&] {
    for (std::uint32_t next = 0; next < buffers.size(); std::this_thread::yield()) {
      for (const std::uint32_t number : take_reports()) {
        sound += number == next && (next % 2 == 0 || buffers[next] == next);
        if (++next % 10'000 == 0) std::this_thread::sleep_for(20ms);
      }
    }
    done = true;
  });
  for (std::uint32_t number = 0; number < buffers.size(); number += 2) {
    pass_on(number);
    complete(number + 1, &buffers[number + 1]);
    if (number % 100 == 0) reporter.flush();
  }
  for (; !done; std::this_thread::yield()) reporter.flush();
  rank.join();
  EXPECT_EQ(sound, buffers.size());
}

}  // namespace
}  // namespace orrery::agent

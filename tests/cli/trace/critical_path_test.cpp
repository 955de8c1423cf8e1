#include "cli/trace/critical_path.hpp"

#include <gmock/gmock.h>

#include "cli/trace/step_report.hpp"

namespace orrery::cli {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using Kind = Delay::Kind;

/// Three ranks, of which the first two share a machine.
class CriticalPath : public testing::Test {
 protected:
  CriticalPath() {
    for (int rank = 0; rank < 3; ++rank) {
      endpoint(rank) = {.rank = {rank}, .place = place(rank), .process = recording.waits.size()};
      recording.waits.emplace_back();
    }
  }

  static Incarnation owner(int rank) { return {static_cast<std::uint64_t>(rank) + 1}; }
  static wire::PeerId place(int rank) {
    return {rank < 2 ? wire::MachineId{0} : wire::MachineId{1}};
  }
  TracedEndpoint& endpoint(int rank) { return recording.endpoints[owner(rank)]; }

  /// Returns the send's index. The receive has the next.
  std::size_t message(int from, std::int64_t sent, int to, std::int64_t received) {
    const std::size_t send = recording.transfers.size();
    const auto add = [&](wire::Activity activity, int rank, std::int64_t time, int peer,
                         std::size_t partner) {
      recording.transfers.push_back(
          {.posted = {.time = time, .activity = activity, .peer = place(peer)},
           .owner = owner(rank),
           .peer_rank = {peer},
           .completed = 100,
           .partner = partner});
    };
    add(wire::Activity::send, from, sent, to, send + 1);
    add(wire::Activity::receive, to, received, from, send);
    return send;
  }

  static auto delay(Kind kind, int rank, std::int64_t length) {
    return FieldsAre(kind, Rank{rank}, length, testing::_);
  }

  Recording recording;
};

TEST_F(CriticalPath, GoesThroughAWaitingRankToTheOneThatComputed) {
  endpoint(0).marks = {0, 100};
  recording.waits[0] = {{10, 97, message(1, 95, 0, 5) + 1}};
  recording.waits[1] = {{10, 94, message(2, 80, 1, 5) + 1}};
  EXPECT_THAT(find_steps(recording).at(0).delays,
              ElementsAre(delay(Kind::compute, 2, 80), delay(Kind::network, 1, 14),
                          delay(Kind::compute, 0, 3), delay(Kind::local, 0, 2),
                          delay(Kind::compute, 1, 1)));
}

TEST_F(CriticalPath, FollowsTheTransfersOfACollectiveWithinOneWait) {
  const std::size_t arrival = message(1, 80, 0, 5) + 1;
  const std::size_t send = message(0, 85, 2, 5);
  recording.transfers[arrival].completed = 84;
  recording.transfers[send].predecessor = arrival;
  endpoint(0).marks = {0, 100};
  recording.waits[0] = {{10, 100, send}};
  EXPECT_THAT(find_steps(recording).at(0).delays,
              ElementsAre(delay(Kind::compute, 1, 80), delay(Kind::network, 0, 15),
                          delay(Kind::local, 0, 5)));
}

TEST_F(CriticalPath, ATransferThatEndsBehindTheComputeCostsNothing) {
  endpoint(0).marks = {0, 100};
  recording.transfers[message(2, 1, 0, 1) + 1].completed = 90;
  EXPECT_THAT(find_steps(recording).at(0).delays, ElementsAre(delay(Kind::compute, 0, 100)));
}

TEST_F(CriticalPath, AReceiveIsLateOnlyWhileItsSenderWaits) {
  endpoint(0).marks = {0, 100};
  recording.waits[0] = {{30, 100, message(0, 1, 2, 90)}};
  EXPECT_THAT(find_steps(recording).at(0).delays,
              ElementsAre(delay(Kind::late_post, 2, 60), delay(Kind::compute, 2, 30),
                          delay(Kind::network, 0, 10)));
}

TEST_F(CriticalPath, EndsThoughClocksMakeEachRankWaitForTheOther) {
  endpoint(0).marks = {0, 100};
  recording.waits[0] = {{10, 100, message(2, 150, 0, 5) + 1}};
  recording.waits[2] = {{10, 140, message(0, 120, 2, 5) + 1}};
  const Step step = find_steps(recording).at(0);
  std::int64_t total = 0;
  for (const Delay& found : step.delays) total += found.length;
  EXPECT_EQ(total, 100);
}

TEST_F(CriticalPath, AStepEndsWithTheLastMarkAndAnUnfinishedOneIsLeftOut) {
  EXPECT_TRUE(find_steps(recording).empty());
  endpoint(0).marks = {0, 20'000'000, 90'000'000, 95'000'000};
  endpoint(2).marks = {10'000'000, 30'000'000, 50'000'000};
  const std::string text = describe_steps(find_steps(recording));
  EXPECT_THAT(text, HasSubstr("2 steps took from 20.0 ms to 60.0 ms\n  from 20.0 ms  1  ####"));
  EXPECT_THAT(text, HasSubstr("Step 2 took 60.0 ms:\n  60.0 ms  compute  rank 0\n"));
  EXPECT_THAT(text, HasSubstr("Step 1, the median, took 20.0 ms:\n  20.0 ms  compute  rank 2"));
}

TEST_F(CriticalPath, EachGenerationHasItsOwnStepsThoughAZombieMarksLateAndASpareFirst) {
  endpoint(0).marks = {0, 10, 20};
  endpoint(1).marks = {0, 10, 20};
  endpoint(2).marks = {0, 10, 20, 75};
  endpoint(3) = {.rank = {3}, .marks = {50, 60, 90}, .process = 3};
  endpoint(4) = {.rank = {0}, .marks = {51, 62, 92}, .process = 0};
  recording.waits.resize(4);
  EXPECT_THAT(find_steps(recording),
              ElementsAre(FieldsAre(1, 10, testing::_), FieldsAre(2, 10, testing::_),
                          FieldsAre(3, 11, testing::_), FieldsAre(4, 30, testing::_)));
}

TEST(WaitsOfAProcess, AreThoseOfTheMarkingThreadWithTheirTurnsJoined) {
  std::map<std::uint32_t, TracedThread> threads;
  threads[2].waits = {{0, 900, 4, true}, {1'000'000, 2'000'000, 5}};
  EXPECT_THAT(waits_of_process(threads), ElementsAre(FieldsAre(1'000'000, 2'000'000, 5, false)));
  threads[1] = {true, {{10, 20, {}, true}, {21, 40, 7}, {41, 50, 8}}};
  EXPECT_THAT(waits_of_process(threads),
              ElementsAre(FieldsAre(10, 40, 7, false), FieldsAre(41, 50, 8, false)));
}

TEST_F(CriticalPath, TheRankWhoseMarksEndEarlyIsNamed) {
  EXPECT_EQ(describe_uneven_marks(recording), "");
  endpoint(0).marks = endpoint(2).marks = {0, 10, 20, 30};
  EXPECT_EQ(describe_uneven_marks(recording), "");
  endpoint(2).marks.resize(2);
  EXPECT_THAT(describe_uneven_marks(recording),
              HasSubstr("rank 0 ended 3 steps and rank 2 only 1"));
}

}  // namespace
}  // namespace orrery::cli

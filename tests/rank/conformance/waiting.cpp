// Testing and waiting, from one thread and from many.
#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

using Waiting = Conformance;

TEST_F(Waiting, ATimeoutEndsOnlyTheWait) {
  Request request = group.receive(self, Tag{1}, {});
  EXPECT_FALSE(request.test());
  EXPECT_EQ(cause_of(request.wait({})), Cause::timed_out);
  const auto start = std::chrono::steady_clock::now();
  EXPECT_EQ(cause_of(request.wait(30ms)), Cause::timed_out);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 30ms);

  Request send = group.send(self, Tag{1}, {}, {.immediate = 3});
  while (!request.test()) std::this_thread::yield();
  EXPECT_EQ(must(request.wait({})).immediate, 3);
  EXPECT_EQ(must(request.wait()).immediate, 3);
}

TEST_F(Waiting, ForAnyGivesTheOneThatFinished) {
  std::vector<Request> requests(5);
  EXPECT_EQ(cause_of(wait_any(requests)), Cause::bad_argument);
  for (const std::size_t index : {1, 2, 4}) requests[index] = group.receive(self, Tag{index}, {});
  EXPECT_EQ(cause_of(wait_any(requests, 1ms)), Cause::timed_out);
  for (const std::size_t index : {4, 1, 2}) {
    Request send = group.send(self, Tag{index}, {});
    EXPECT_EQ(must(wait_any(requests)), index);
    requests[index] = {};
  }
}

TEST_F(Waiting, ForAllWaitsPastAnError) {
  std::array requests{group.receive(Rank{-7}, Tag{1}, {}), Request(),
                      group.receive(self, Tag{1}, {})};
  EXPECT_EQ(cause_of(wait_all(requests, 1ms)), Cause::timed_out);
  Request send = group.send(self, Tag{1}, {});
  EXPECT_EQ(cause_of(wait_all(requests)), Cause::bad_rank);
  must(requests[2].wait({}));
}

TEST_F(Waiting, AnnouncedRequestsAreListedOnceUnlessDropped) {
  std::array<std::uint64_t, 8> cookies{};
  Request later = group.receive(self, Tag{1}, {});
  later.announce(11);
  EXPECT_EQ(job().take_finished(cookies, 1ms), 0);

  Request refused = group.receive(Rank{-7}, Tag{1}, {});
  Request dropped = group.receive(Rank{-7}, Tag{1}, {});
  dropped.announce(12);
  refused.announce(13);
  dropped = {};
  EXPECT_EQ(job().take_finished(cookies), 1);
  EXPECT_EQ(cookies[0], 13);

  Request send = group.send(self, Tag{1}, {});
  EXPECT_EQ(job().take_finished(cookies, forever), 1);
  EXPECT_EQ(cookies[0], 11);
  EXPECT_EQ(job().take_finished(cookies), 0);
}

TEST_F(Waiting, AnotherThreadNeverGetsTheCookieOfARequestThatIsBeingDropped) {
  std::jthread taker([&](const std::stop_token& stop) {
    std::array<std::uint64_t, 8> cookies{};
    while (!stop.stop_requested()) EXPECT_EQ(job().take_finished(cookies, 1ms), 0);
  });
  for (std::uint64_t round = 0; round < 200; ++round)
    group.receive(self, Tag{1}, {}).announce(round);
}

TEST_F(Waiting, AShortListOfFinishedRequestsLeavesNoneOut) {
  Request noticed = group.receive(Rank{-7}, Tag{1}, {});
  noticed.announce(1);
  Allocation memory = must(Allocation::create(2));
  const auto places = memory.bytes();
  std::ranges::fill(places, std::byte{});
  std::array receives{group.receive(self, Tag{1}, places.first(1)),
                      group.receive(self, Tag{1}, places.last(1))};
  receives[0].announce(2);
  // The agent reports an eager message as it places it, and so before it places the next.
  for (std::byte& place : places) {
    must(group.send_buffered(self, Tag{1}, std::as_bytes(std::span{"x", 1}),
                             {.protocol = Protocol::eager}));
    while (std::atomic_ref(place).load() == std::byte{}) std::this_thread::yield();
  }
  std::array<std::uint64_t, 8> cookies{};
  EXPECT_EQ(job().take_finished(cookies), 2);
}

TEST_F(Waiting, ManyThreadsEachGetTheirOwn) {
  constexpr std::uint64_t thread_count = 8;
  const auto converse = [&](Rank other, bool begins, std::uint64_t thread) {
    for (std::uint64_t round = 0; round < 100; ++round) {
      const std::size_t size = round % 25 == 0 ? 100'000 : 8 * round;
      const std::uint64_t seed = thread * 1000 + round;
      const Buffer data = filled(size, seed + begins);
      Buffer buffer(size);
      Request in = group.receive(round % 2 == 0 ? other : any_source, Tag{2 * thread + begins},
                                 std::span{buffer});
      if (!begins) must(in.wait());
      // Long enough for the others to have stopped spinning.
      if (round == 50 && thread % 2 == 0) std::this_thread::sleep_for(25ms);
      must(group.send(other, Tag{2 * thread + !begins}, std::span{data}).wait());
      must(in.wait());
      EXPECT_TRUE(is_filled(buffer, seed + !begins));
    }
  };
  const auto converse_in_threads = [&](Rank other, bool begins) {
    std::vector<std::jthread> threads(thread_count);
    for (std::uint64_t thread = 0; thread < thread_count; ++thread) {
      threads[thread] = std::jthread(converse, other, begins, thread);
    }
  };
  play([&] { converse_in_threads(receiver, true); }, [&] { converse_in_threads(sender, false); });
}

TEST_F(Waiting, ASleeperUsesNoProcessor) {
  const auto used = [] {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  };
  Request request = group.receive(self, Tag{1}, {});
  const auto before = used();
  EXPECT_EQ(cause_of(request.wait(150ms)), Cause::timed_out);
  EXPECT_LT(used() - before, 75ms);
}

}  // namespace
}  // namespace orrery::conformance

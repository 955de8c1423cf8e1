// Composite requests, in a job of one rank that sends to itself.
#include <gtest/gtest.h>

#include <future>

#include "rank/collective/group_state.hpp"

namespace orrery::rank {
namespace {

/// Sends itself one message after another. If it has none to send, it waits for ever.
class Relay final : public Task {
 public:
  Relay(Group group, int rounds) : group_(std::move(group)), rounds_(rounds) {}

  Request start() {
    const Request any = group_.receive(Rank{0}, Tag{2}, Bytes{});
    return Handles::request(Handles::state(any)->session->start(*this, {Operation::receive}));
  }

  void name_buffers(absl::FunctionRef<void(ByteView)> /*visit*/) const override {}
  void advance() override {
    ++advances;
    if (is_cancelled()) return end(Cause::cancelled);
    while (!receive_.valid() || receive_.test()) {
      if (receive_.valid()) {
        const auto received = receive_.wait();
        if (!received) return end(received.error().cause);
        if (--rounds_ == 0) return end(Cause::none);
      }
      receive_ = group_.receive(Rank{0}, Tag{1}, Bytes{});
      if (rounds_ > 0) std::ignore = group_.send_buffered(Rank{0}, Tag{1}, ConstBytes{});
    }
  }
  void released() override { ++releases; }

  std::atomic<int> advances = 0;
  std::atomic<bool> has_ended = false;
  int releases = 0;

 private:
  void end(Cause cause) {
    receive_ = {};
    finish({.cause = cause, .completion = {.peer = Rank{7}}, .detail = "relay"});
    has_ended = true;
  }

  Group group_;
  int rounds_;
  Request receive_;
};

class Tasks : public testing::Test {
 protected:
  static Job& job() {
    static Job own = Job::join().value();
    return own;
  }
};

TEST_F(Tasks, FinishWhileTheApplicationMakesNoCall) {
  Relay relay(job().world(), 200);
  Request request = relay.start();
  while (!relay.has_ended) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(request.wait());
  EXPECT_EQ(relay.releases, 0);
  request = {};
  EXPECT_EQ(relay.releases, 1);
}

/// Once it is cancelled, it takes 5 ms to end.
class Slow final : public Task {
 public:
  static inline thread_local int endings = 0;

  void name_buffers(absl::FunctionRef<void(ByteView)> /*visit*/) const override {}
  void advance() override {
    if (!is_cancelled()) return;
    std::this_thread::sleep_for(5ms);
    ++endings;
    finish({.cause = Cause::cancelled});
  }
  void released() override {}
};

TEST_F(Tasks, ATestTakesOnlyAFewOfManyLongSteps) {
  Request idle = job().world().receive(Rank{0}, Tag{2}, Bytes{});
  std::array<Slow, 64> tasks;
  std::vector<Request> requests;
  requests.reserve(tasks.size());
  for (Slow& task : tasks) {
    requests.push_back(
        Handles::request(Handles::state(idle)->session->start(task, {Operation::receive})));
  }
  for (Request& request : requests) request.cancel();
  EXPECT_FALSE(idle.test());
  EXPECT_LE(Slow::endings, 6);
}

TEST_F(Tasks, StepsNeverWaitForAChangeOfMembers) {
  const Group group = job().world().subgroup(Context{1}, std::array{Rank{0}}).value();
  GroupState& state = Handles::group_state(group);
  // As if the members had been named under another agent.
  state.intent(Operation::probe, Rank{0}).members->epoch = Epoch{1};
  std::unique_lock changing(state.session().membership_mutex());
  auto step =
      std::async(std::launch::async, [&] { return state.receive_step(Rank{0}, Tag{}, {}); });
  EXPECT_EQ(step.wait_for(20s), std::future_status::ready);
  changing.unlock();
  EXPECT_TRUE(step.get().refused());
}

TEST_F(Tasks, FinishWhileItWaits) {
  Relay relay(job().world(), 200);
  EXPECT_TRUE(relay.start().wait());
}

TEST_F(Tasks, AreAdvancedWithoutAnEventUntilTheyAreCancelled) {
  Relay relay(job().world(), 0);
  Request request = relay.start();
  while (relay.advances < 4) std::this_thread::sleep_for(1ms);
  request.cancel();
  const Error error = request.wait().error();
  EXPECT_EQ(error.cause, Cause::cancelled);
  EXPECT_EQ(error.peer, Rank{7});
  EXPECT_EQ(error.detail, "relay");
}

TEST_F(Tasks, EndBeforeADropReturns) {
  Relay relay(job().world(), 0);
  std::ignore = relay.start();
  EXPECT_TRUE(relay.has_ended);
  EXPECT_EQ(relay.releases, 1);
}

TEST_F(Tasks, EndBeforeALeaveReturns) {
  Relay relay(job().world(), 0);
  Request request = relay.start();
  EXPECT_TRUE(job().leave());
  EXPECT_TRUE(relay.has_ended);
  EXPECT_FALSE(request.wait());
}

}  // namespace
}  // namespace orrery::rank

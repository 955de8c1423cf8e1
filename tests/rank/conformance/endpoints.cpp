// Groups, further endpoints, leaving, and the lives of handles.
#include <sys/wait.h>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

using Groups = Conformance;

class Endpoints : public Conformance {
 protected:
  /// Each rank's `endpoint`, under its rank in the world.
  Group group_of(const Endpoint& endpoint) {
    return must(endpoint.group(fresh_context(), gather(endpoint.address())));
  }

  const Rank next{(self.value + 1) % group.size()};
  const Rank previous{(self.value + group.size() - 1) % group.size()};
};

TEST_F(Groups, TheWorldIsWhatTheLauncherSays) {
  const bool alone = setting("ORRERY_RANK").empty();
  EXPECT_EQ(std::to_string(self.value), alone ? "0" : setting("ORRERY_RANK"));
  EXPECT_EQ(std::to_string(group.size()), alone ? "1" : setting("ORRERY_SIZE"));
  EXPECT_EQ(std::to_string(job().machine_of(self)), alone ? "0" : setting("ORRERY_MACHINE"));
  EXPECT_EQ(job().machine_count(), job().machine_of(receiver) + 1);
  EXPECT_EQ(job().world().context(), Context{0});
  EXPECT_FALSE(job().restarted());
  EXPECT_FALSE(job().next_event(1ms));
}

TEST_F(Groups, ASourceIsNamedInTheReceiversGroupEvenOnceThatIsGone) {
  const Context context = fresh_context();
  const Group whole = must(group.with_context(context));
  const auto source_in = [&](std::vector<Rank> members) {
    Request request = must(group.subgroup(context, members)).receive(any_source, any_tag, {});
    meet();
    return must(request.wait()).peer;
  };
  play(
      [&] {
        for (int round = 0; round < 2; ++round) {
          meet();
          must(whole.send(receiver, Tag{1}, {}).wait());
        }
      },
      [&] {
        const bool apart = sender != receiver;
        EXPECT_EQ(source_in(apart ? std::vector{receiver, sender} : std::vector{sender}),
                  Rank{apart});
        EXPECT_EQ(source_in({}), no_rank);
      });
}

TEST_F(Endpoints, HaveTheirOwnAddressesAndQueues) {
  const Endpoint second = must(Endpoint::open());
  EXPECT_NE(second.address(), job().address());
  EXPECT_NE(second.incarnation(), job().incarnation());
  const Group seconds = must(second.group(group.context(), gather(second.address())));
  EXPECT_EQ(seconds.rank(), self);

  std::array requests{group.receive(any_source, any_tag, {}),
                      seconds.receive(any_source, any_tag, {})};
  for (const std::size_t index : {1, 0}) {
    must(group.barrier());
    Request send = (index == 1 ? seconds : group).send(next, Tag{index}, {});
    EXPECT_EQ(must(wait_any(requests)), index);
    EXPECT_EQ(must(requests[index].wait()).peer, previous);
    requests[index] = {};
    must(send.wait());
  }
  must(seconds.barrier());
}

TEST_F(Endpoints, AGroupOfAddressesGrows) {
  const Endpoint second = must(Endpoint::open());
  const Context context = fresh_context();
  const std::array views{must(job().group(context, {})), must(second.group(context, {}))};
  const Group sibling = must(views[1].with_context(fresh_context()));
  EXPECT_EQ(views[0].rank(), no_rank);
  const std::array batches{gather(job().address()), gather(second.address())};
  for (const Group& view : views) {
    EXPECT_EQ(must(view.add(batches[0])), Rank{0});
    EXPECT_EQ(must(view.add(batches[1])), Rank{group.size()});
  }
  EXPECT_EQ(views[0].rank(), self);
  EXPECT_EQ(sibling.rank(), Rank{group.size() + self.value});

  const Buffer data = filled(100'000, self.value);
  Buffer buffer(data.size());
  std::array requests{views[0].send(Rank{group.size() + next.value}, Tag{1}, std::span{data}),
                      views[1].receive(any_source, any_tag, std::span{buffer})};
  must(wait_all(requests));
  EXPECT_EQ(must(requests[1].wait()).peer, previous);
  EXPECT_TRUE(is_filled(buffer, previous.value));
  must(group.barrier());
}

TEST_F(Endpoints, LeavingFlushesAndIsNoFailure) {
  Endpoint leaver = must(Endpoint::open());
  const Endpoint stayer = must(Endpoint::open());
  const std::array pair{gather(leaver.address())[sender.value],
                        gather(stayer.address())[receiver.value]};
  const Context context = fresh_context();
  play(
      [&] {
        const Group both = must(leaver.group(context, pair));
        const Buffer data = filled(mebibyte, 8);
        must(both.send_buffered(Rank{1}, Tag{1}, std::span{data}));
        meet();
        must(leaver.leave());
        meet();
      },
      [&] {
        const Group both = must(stayer.group(context, pair));
        Request wildcard = both.receive(any_source, Tag{2}, {});
        Request named = both.receive(Rank{0}, Tag{3}, {});
        Buffer buffer(mebibyte);
        meet();
        must(both.receive(Rank{0}, Tag{1}, std::span{buffer}).wait());
        EXPECT_TRUE(is_filled(buffer, 8));
        meet();
        EXPECT_EQ(cause_of(named.wait()), Cause::peer_left);
        EXPECT_EQ(cause_of(both.send(Rank{0}, Tag{1}, {}).wait()), Cause::peer_left);
        must(both.send_buffered(Rank{0}, Tag{1}, {}));
        const auto flushed = stayer.flush();
        ASSERT_EQ(cause_of(flushed), Cause::peer_left);
        EXPECT_EQ(flushed.error().peer, Rank{0});
        must(stayer.flush());
        EXPECT_FALSE(wildcard.test());
        EXPECT_FALSE(stayer.next_event());
      });
}

TEST_F(Endpoints, TwoThatFlushAtEachOtherBothLeave) {
  Endpoint second = must(Endpoint::open());
  const Buffer data(16 * mebibyte);
  must(group_of(second).send_buffered(next, Tag{1}, std::span{data}));
  EXPECT_EQ(cause_of(second.leave()), Cause::peer_left);
}

TEST_F(Endpoints, ASecondLeaveGivesTheResultOfTheFirst) {
  Endpoint second = must(Endpoint::open());
  const Buffer data(16 * mebibyte);
  must(group_of(second).send_buffered(next, Tag{1}, std::span{data}));
  for (int call = 0; call < 2; ++call) EXPECT_EQ(cause_of(second.leave()), Cause::peer_left);
}

TEST_F(Endpoints, AThreadsFlushReportsItsLossThoughAnotherThreadsDidFirst) {
  Endpoint own = must(Endpoint::open());
  Endpoint gone = must(Endpoint::open());
  const Group pair = must(own.group(fresh_context(), std::array{own.address(), gone.address()}));
  must(gone.leave());
  must(pair.send_buffered(Rank{1}, Tag{1}, {}));
  std::jthread([&] { EXPECT_EQ(cause_of(own.flush()), Cause::peer_left); }).join();
  EXPECT_EQ(cause_of(own.flush()), Cause::peer_left);
  must(own.flush());
}

TEST_F(Endpoints, ALeaveDoesNotRepeatALossThatAFlushHasReported) {
  for (const bool is_leavers_send : {false, true}) {
    Endpoint own = must(Endpoint::open());
    Endpoint gone = must(Endpoint::open());
    const Group pair = must(own.group(fresh_context(), std::array{own.address(), gone.address()}));
    must(gone.leave());
    const auto send_and_flush = [&] {
      must(pair.send_buffered(Rank{1}, Tag{1}, {}));
      EXPECT_EQ(cause_of(own.flush()), Cause::peer_left);
    };
    is_leavers_send ? send_and_flush() : std::jthread(send_and_flush).join();
    must(own.leave());
  }
}

TEST_F(Endpoints, AThreadsLeaveReportsItsLossThoughAnotherThreadsFlushDidFirst) {
  Endpoint own = must(Endpoint::open());
  Endpoint gone = must(Endpoint::open());
  const Group pair = must(own.group(fresh_context(), std::array{own.address(), gone.address()}));
  must(gone.leave());
  must(pair.send_buffered(Rank{1}, Tag{1}, {}));
  std::jthread([&] { EXPECT_EQ(cause_of(own.flush()), Cause::peer_left); }).join();
  EXPECT_EQ(cause_of(own.leave()), Cause::peer_left);
}

TEST_F(Endpoints, ABufferOnlySendIsRefusedOnceAnotherThreadHasBegunToLeave) {
  Endpoint own = must(Endpoint::open());
  const Endpoint other = must(Endpoint::open());
  const std::array both{own.address(), other.address()};
  const Context context = fresh_context();
  const Group from = must(own.group(context, both));
  const Group to = must(other.group(context, both));
  Buffer data(16 * mebibyte);
  must(from.send_buffered(Rank{1}, Tag{1}, std::span{data}));
  Request sign = from.receive(Rank{1}, Tag{1}, {});
  const std::jthread leaver([&] { must(own.leave()); });
  EXPECT_EQ(cause_of(sign.wait()), Cause::closed);
  EXPECT_EQ(cause_of(from.send_buffered(Rank{1}, Tag{2}, std::span{data})), Cause::closed);
  must(to.receive(Rank{0}, Tag{1}, std::span{data}).wait());
}

TEST_F(Endpoints, HandlesOutliveTheirEndpoint) {
  std::optional<Endpoint> second = must(Endpoint::open());
  const Group seconds = group_of(*second);
  std::uint64_t word = 0;
  const auto region = second->expose(one(word), Access::read);
  Request send = seconds.send(self, Tag{1}, {});
  Claim claim = must(seconds.claim(self, Tag{1}, forever));
  Request unfinished = seconds.receive(any_source, Tag{2}, {});
  std::jthread sleeper([&] {
    EXPECT_THAT(cause_of(unfinished.wait()), testing::AnyOf(Cause::cancelled, Cause::closed));
  });
  second.reset();
  EXPECT_EQ(cause_of(std::move(claim).receive({}).wait()), Cause::closed);
  EXPECT_EQ(cause_of(seconds.send(self, Tag{1}, {}).wait()), Cause::closed);
  EXPECT_EQ(cause_of(seconds.send_buffered(self, Tag{1}, {})), Cause::closed);
}

TEST_F(Endpoints, AForkedChildDisturbsNothing) {
  std::optional<Endpoint> second = must(Endpoint::open());
  Group seconds = group_of(*second);
  Allocation memory = must(Allocation::create(mebibyte));
  fill(memory.bytes(), 1);
  auto region = second->expose(memory.bytes(), Access::read);
  Request receive = seconds.receive(self, Tag{1}, {});

  const pid_t child = ::fork();
  if (child == 0) {
    receive = {};
    region = Region();
    memory = {};
    seconds = {};
    second.reset();
    std::_Exit(0);
  }
  int status = -1;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(is_filled(memory.bytes(), 1));
  must(seconds.send(self, Tag{1}, {}).wait());
  must(receive.wait());
}

}  // namespace
}  // namespace orrery::conformance

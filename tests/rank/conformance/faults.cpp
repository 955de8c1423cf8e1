// The library's own part in surviving a failure. Each case needs a job of two machines with two
// ranks each to itself.
#include <csignal>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

using Clock = std::chrono::steady_clock;

class Fault : public Conformance {
 protected:
  void TearDown() override {}

  [[nodiscard]] bool on_victim_machine() const { return job().machine_of(self) == 1; }
  static pid_t agent() { return static_cast<pid_t>(must(job().statistics()).agent_process); }

  /// Returns once every rank has done what comes before, and needs nothing more from the others.
  void gather_at(Rank rank) {
    if (self != rank) return must(group.send_buffered(rank, Tag{50}, {}));
    for (int others = 1; others < group.size(); ++others) {
      must(group.receive(any_source, Tag{50}, {}).wait());
    }
    std::this_thread::sleep_for(200ms);
  }

  /// Returns where the region of this machine's other rank lies.
  Remote read_once_from_neighbour(const Region& own) {
    std::vector<Key> keys(group.size());
    const Key key = own.key();
    must(group.allgather(one(key), std::span{keys}));
    const Remote place{Rank{self.value ^ 1}, keys[self.value ^ 1]};
    std::uint64_t seen = 0;
    must(group.read(place, one(seen)).wait());
    must(group.barrier());
    return place;
  }

  static void acknowledge_returns(int count) {
    while (count > 0) {
      const auto event = job().next_event(30s);
      ASSERT_TRUE(event);
      job().acknowledge(*event);
      if (event->change != PeerChange::lost) --count;
    }
  }

  /// Returns once the endpoint has noticed.
  static void end_agent_of(const Endpoint& endpoint) {
    const std::uint64_t process = must(endpoint.statistics()).agent_process;
    ::kill(static_cast<pid_t>(process), SIGKILL);
    while (endpoint.statistics().value_or(Statistics{}).agent_process == process) continue;
  }

  /// Acknowledges every event until the operation succeeds.
  static void persist(const Endpoint& endpoint,
                      const std::function<Result<Completion>()>& attempt) {
    for (const auto end = Clock::now() + 60s; !attempt();) {
      ASSERT_LT(Clock::now(), end);
      while (const auto event = endpoint.next_event(10ms)) endpoint.acknowledge(*event);
    }
  }

  /// Rank 3 signals its agent, which the launcher replaces once it has ended.
  void lose_agent_by(int signal) {
    const Context later = fresh_context();
    const Address address = job().address();
    const pid_t old_agent = agent();
    const Rank neighbour{self.value ^ 1};
    const Group part =
        must(group.subgroup(fresh_context(), std::array{Rank{3}, Rank{2}, Rank{1}, Rank{0}}));
    const Group by_address = must(job().group(fresh_context(), one(address)));
    Request claimed_send = group.send(self, Tag{3}, {});
    Claim claim = must(group.claim(self, Tag{3}, forever));
    std::uint64_t word = 0;
    const Region region = must(job().expose(one(word), Access::read));
    Request pending = group.receive(Rank{self.value ^ 2}, Tag{1}, {});
    gather_at(Rank{3});
    const auto start = Clock::now();
    if (self == Rank{3}) ::kill(old_agent, signal);

    const Cause cause = cause_of(pending.wait());
    EXPECT_LT(Clock::now() - start, self == Rank{3} ? 5s : 30s);
    if (on_victim_machine()) {
      EXPECT_EQ(cause, Cause::agent_lost);
    } else {
      EXPECT_THAT(cause, testing::AnyOf(Cause::peer_died, Cause::peer_unreachable));
    }

    acknowledge_returns(on_victim_machine() ? 4 : 2);
    EXPECT_EQ(job().address() != address, on_victim_machine());
    EXPECT_EQ(agent() != old_agent, on_victim_machine());
    EXPECT_EQ(cause_of(group.read({self, region.key()}, one(word)).wait()),
              on_victim_machine() ? Cause::bad_key : Cause::none);
    EXPECT_EQ(cause_of(std::move(claim).receive({}).wait()),
              on_victim_machine() ? Cause::agent_lost : Cause::none);
    const Group fresh = must(job().world().with_context(later));
    must(fresh.barrier());

    // Old groups still carry messages, but no collectives.
    Request send = part.send(Rank{3 - neighbour.value}, Tag{2}, {});
    EXPECT_EQ(must(part.receive(any_source, Tag{2}, {}).wait()).peer, Rank{3 - neighbour.value});
    must(send.wait());
    must(by_address.send(Rank{0}, Tag{2}, {}).wait());
    EXPECT_EQ(must(by_address.receive(any_source, Tag{2}, {}).wait()).incarnation,
              job().incarnation());
    EXPECT_EQ(cause_of(part.barrier()), Cause::group_broken);
    must(fresh.barrier());
  }
};

TEST_F(Fault, DeadMemberBreaksOnlyTheGroupsThatHaveIt) {
  const Rank victim{3};
  const Group survivors =
      must(group.subgroup(fresh_context(), std::array{Rank{0}, Rank{1}, Rank{2}}));
  gather_at(victim);
  if (self == victim) std::_Exit(0);

  std::vector<double> values(100'000);
  const auto reduced = group.allreduce(std::span{values}, Reduction::sum);
  ASSERT_EQ(cause_of(reduced), Cause::group_broken);
  EXPECT_EQ(reduced.error().peer, victim);

  const auto event = job().next_event(30s);
  ASSERT_TRUE(event);
  EXPECT_EQ(event->change, PeerChange::lost);
  EXPECT_EQ(event->rank, victim);
  EXPECT_EQ(survivors.rank_of(*event), no_rank);
  const auto wildcard = group.receive(any_source, Tag{1}, {}).wait();
  ASSERT_EQ(cause_of(wildcard), Cause::peer_died);
  EXPECT_EQ(wildcard.error().peer, victim);
  Request unaffected = survivors.receive(any_source, Tag{1}, {});
  must(survivors.send(self, Tag{1}, {}).wait());
  must(unaffected.wait());

  job().acknowledge(*event);
  EXPECT_EQ(cause_of(group.probe(any_source, Tag{1})), Cause::no_message);
  EXPECT_EQ(cause_of(must(group.with_context(fresh_context())).barrier()), Cause::group_broken);
  must(survivors.barrier());
}

TEST_F(Fault, GroupsOfOneContextEachCountForAsLongAsTheyAreNeeded) {
  const Rank victim{3};
  const std::array survivors{Rank{0}, Rank{1}, Rank{2}};
  const Group beside_world = must(group.with_context(fresh_context()));
  const Group part = must(group.subgroup(beside_world.context(), survivors));
  const Context reused = fresh_context();
  const Group after_world = must(must(group.with_context(reused)).subgroup(reused, survivors));
  Request outliving =
      must(group.subgroup(fresh_context(), one(victim))).receive(any_source, Tag{1}, {});
  Request shared = beside_world.receive(any_source, Tag{1}, {});
  Request spared = after_world.receive(any_source, Tag{1}, {});
  const std::vector<Address> addresses = gather(job().address());
  const Group growing = must(job().group(fresh_context(), std::span{addresses}.first(3)));
  if (self != victim) must(growing.barrier());
  gather_at(victim);
  if (self == victim) std::_Exit(0);

  EXPECT_EQ(cause_of(outliving.wait(30s)), Cause::peer_died);
  EXPECT_EQ(cause_of(shared.wait(30s)), Cause::peer_died);
  must(after_world.send(self, Tag{1}, {}).wait());
  must(spared.wait());

  // The root of a broadcast needs nothing from a member that is not its child.
  must(growing.barrier());
  must(after_world.barrier());
  must(growing.add(one(addresses[victim.value])));
  EXPECT_EQ(cause_of(growing.broadcast(Rank{0}, Bytes{})), Cause::group_broken);
}

/// The agent that knew of the failure is gone before the others come, and they have lost nobody
/// since they made the group.
TEST_F(Fault, AFailureOutlivesTheAgentThatKnewOfIt) {
  const Context context = fresh_context();
  const Context last = fresh_context();
  gather_at(Rank{3});
  if (self == Rank{3}) {
    end_agent_of(job());
    EXPECT_THAT(cause_of(must(group.with_context(context)).barrier()),
                testing::AnyOf(Cause::group_broken, Cause::agent_lost));
    while (!job().statistics()) continue;
    end_agent_of(job());
    while (!job().statistics()) continue;
  }
  for (Rank other{0}; self == Rank{3} && other != self; ++other.value)
    persist(job(), [&] { return group.send_synchronous(other, Tag{1}, {}).wait(); });
  if (self != Rank{3}) persist(job(), [&] { return group.receive(Rank{3}, Tag{1}, {}).wait(); });
  // Each member has now met the last agent of the others, so no further loss is to come.
  for (Rank other{0}; other.value < group.size(); ++other.value)
    persist(job(), [&] { return group.send(other, Tag{2}, {}).wait(); });
  if (self != Rank{3}) {
    EXPECT_EQ(cause_of(must(group.with_context(context)).barrier()), Cause::group_broken);
  }
  must(must(group.with_context(last)).barrier());
}

TEST_F(Fault, ALeaversSuccessorIsNeitherLeftWaitingNorMistakenForIt) {
  const Rank leaver{3};
  const std::array ranks{leaver, Rank{0}};
  const Context failed = fresh_context();
  const Context begun = fresh_context();
  const Context last = fresh_context();
  const auto pair_in = [&](Context context) { return must(group.subgroup(context, ranks)); };
  int value = 0;
  if (self == leaver && !job().restarted()) {
    value = 1;
    must(pair_in(begun).broadcast(Rank{0}, one(value)));
    must(group.receive(Rank{0}, Tag{1}, {}).wait());
    must(job().leave());
    std::_Exit(1);
  }
  if (self == Rank{0}) {
    const Group early = pair_in(failed);
    must(group.send(leaver, Tag{1}, {}).wait());
    EXPECT_EQ(cause_of(early.barrier()), Cause::group_broken);
  }
  if (self == leaver) {
    EXPECT_EQ(cause_of(pair_in(failed).barrier()), Cause::group_broken);
  }
  if (self != leaver) acknowledge_returns(1);
  if (self == Rank{0}) {
    EXPECT_EQ(cause_of(pair_in(begun).broadcast(Rank{0}, one(value))), Cause::group_broken);
  }
  must(must(group.with_context(last)).barrier());
}

/// The first of the last three barriers waits for long enough to ask the other's agent.
TEST_F(Fault, ALossBreaksADroppedGroupAndNoOtherOfItsContext) {
  const Rank victim{3};
  const Context spared = fresh_context();
  const Context broken = fresh_context();
  const Context last = fresh_context();
  if (!job().restarted()) {
    for (const Context context : {spared, broken})
      must(must(group.with_context(context)).barrier());
    gather_at(victim);
    if (self == victim) std::raise(SIGKILL);
    acknowledge_returns(1);
  }
  if (self == Rank{0}) std::this_thread::sleep_for(600ms);
  must(must(group.subgroup(spared, std::array{victim, Rank{2}, Rank{1}, Rank{0}})).barrier());
  const auto again = must(group.with_context(broken)).barrier();
  ASSERT_EQ(cause_of(again), Cause::group_broken);
  EXPECT_EQ(again.error().peer, victim);
  must(must(group.with_context(last)).barrier());
}

/// A process with much memory takes a while to exit, and can't be read meanwhile.
TEST_F(Fault, StartedCollectivesAllEndAndSurvivorsExchangeOn) {
  const Rank victim{3};
  const Group survivors = must(group.split(self == victim ? -1 : 0));
  std::vector<double> values(100'000);
  std::vector<ReceivedParcel> incoming;
  std::vector<Request> requests;
  if (self != victim) {
    requests.push_back(group.start_allreduce(std::span{values}, std::span{values},
                                             operator_for<double>(Reduction::sum)));
    requests.push_back(group.start_sparse_exchange({}, incoming));
    requests.push_back(group.start_broadcast(self, {}));
  }
  gather_at(victim);
  if (self == victim) std::_Exit(0);
  for (Request& request : requests) {
    const auto done = request.wait(30s);
    ASSERT_EQ(cause_of(done), Cause::group_broken);
    EXPECT_EQ(done.error().peer, victim);
  }
  // The loss is known and not acknowledged, which fails a wildcard of the world.
  ASSERT_TRUE(job().next_event(30s));
  must(survivors.start_sparse_exchange(std::array{Parcel{Rank{0}}}, incoming).wait());
  EXPECT_EQ(incoming.size(), self == Rank{0} ? 3 : 0);
}

TEST_F(Fault, AnExitingRankIsReportedDeadAndNotAsABadBuffer) {
  const Rank victim{3};
  std::vector<std::byte> memory(self == victim ? 256 << 20 : 1 << 20, std::byte{1});
  const Region region = must(job().expose(std::span{memory}, Access::read_write));
  Key key = region.key();
  must(group.broadcast(victim, std::span{&key, 1}));
  gather_at(victim);
  if (self == victim) std::_Exit(0);

  const auto access = [&] {
    if (self == Rank{0}) return group.fetch_add({victim, key}, 1);
    if (self == Rank{1}) return group.read({victim, key}, std::span{memory});
    return group.write({victim, key}, std::span{memory});
  };
  Result<Completion> outcome;
  while (outcome) outcome = access().wait();
  EXPECT_EQ(cause_of(outcome), Cause::peer_died);
  EXPECT_TRUE(job().next_event());
}

/// A stopped agent looks like a dead machine whose loss has not been detected yet.
TEST_F(Fault, SilentMachineLeavesBudgetForBufferOnlySendsToOthers) {
  constexpr int count = 10;
  std::vector<std::byte> data(256 * kibibyte);
  pid_t paused = agent();
  must(group.broadcast(Rank{3}, one(paused)));
  gather_at(Rank{0});
  if (self == Rank{0}) {
    ::kill(paused, SIGSTOP);
    for (const Rank silent : {Rank{2}, Rank{3}}) {
      while (group.send_buffered(silent, Tag{1}, std::span{data})) continue;
    }
    for (int index = 0; index < count; ++index) {
      const Cause cause = cause_of(group.send_buffered(Rank{1}, Tag{2}, std::span{data}));
      EXPECT_EQ(cause, Cause::none);
      if (cause != Cause::none) must(group.send(Rank{1}, Tag{2}, std::span{data}).wait());
      must(group.receive(Rank{1}, Tag{3}, {}).wait());
    }
    ::kill(paused, SIGCONT);
  } else if (self == Rank{1}) {
    for (int index = 0; index < count; ++index) {
      must(group.receive(Rank{0}, Tag{2}, std::span{data}).wait());
      must(group.send(Rank{0}, Tag{3}, {}).wait());
    }
  }
  must(group.barrier());
  EXPECT_EQ(cause_of(job().flush()), self == Rank{0} ? Cause::peer_left : Cause::none);
}

TEST_F(Fault, FlushReportsADeathInTimeWhileAnotherSendAwaitsItsReceive) {
  const Rank victim{3};
  const Rank slow{2};
  gather_at(victim);
  if (self == victim) std::_Exit(0);
  Buffer data(mebibyte);
  if (self == Rank{0}) {
    fill(data, 5);
    for (const Rank peer : {slow, victim}) must(group.send_buffered(peer, Tag{1}, std::span{data}));
    EXPECT_EQ(cause_of(job().flush()), Cause::peer_died);
    must(group.send(slow, Tag{2}, {}).wait());
    must(job().flush());
  } else if (self == slow) {
    must(group.receive(Rank{0}, Tag{2}, {}).wait());
    must(group.receive(Rank{0}, Tag{1}, std::span{data}).wait());
    EXPECT_TRUE(is_filled(data, 5));
  }
}

TEST_F(Fault, RestartedRankJoinsNewGroupsOnly) {
  const Rank victim{3};
  if (!job().restarted()) {
    gather_at(victim);
    if (self == victim) std::raise(SIGKILL);
    acknowledge_returns(1);
  }
  const auto broken = job().world().barrier();
  ASSERT_EQ(cause_of(broken), Cause::group_broken);
  EXPECT_EQ(broken.error().peer, victim);
  int restarts = job().restarted() ? 1 : 0;
  must(must(group.with_context(fresh_context())).allreduce(one(restarts), Reduction::sum));
  EXPECT_EQ(restarts, 1);
}

/// Rank 0 is slow to add up the result that rank 1 waits for. The others have exited by then.
TEST_F(Fault, AnExitAfterACollectiveSparesThatOne) {
  const auto add = [](const void* lower, const void* upper, void* result, std::size_t,
                      void* delay) {
    std::this_thread::sleep_for(*static_cast<std::chrono::milliseconds*>(delay));
    *static_cast<int*>(result) = *static_cast<const int*>(lower) + *static_cast<const int*>(upper);
  };
  must(group.barrier());
  std::chrono::milliseconds delay = self == Rank{0} ? 40ms : 0ms;
  int sum = 1;
  must(group.start_allreduce(one(sum), one(sum), {add, sizeof(int), true, &delay}).wait());
  EXPECT_EQ(sum, group.size());
  std::_Exit(0);
}

TEST_F(Fault, KilledAgentIsSucceeded) {
  lose_agent_by(SIGKILL);
}

TEST_F(Fault, StoppedAgentIsEndedAndSucceeded) {
  lose_agent_by(SIGSTOP);
}

/// The second agent is killed as soon as it has a new endpoint, with survivors still on their way.
TEST_F(Fault, FurtherEndpointsKeepTheirPlacesUnderTwoNewAgents) {
  const Endpoint further = must(Endpoint::open());
  const Group old = must(further.group(fresh_context(), gather(further.address())));
  const auto opposite = Rank{self.value ^ 2};
  must(old.barrier());
  gather_at(Rank{3});
  std::optional<Endpoint> newcomer;
  if (self == Rank{3}) {
    end_agent_of(job());
    newcomer = must(Endpoint::open());
    end_agent_of(*newcomer);
    for (const Rank other : {Rank{0}, Rank{1}, Rank{2}})
      persist(job(), [&] { return group.send(other, Tag{1}, {}).wait(); });
  } else {
    persist(job(), [&] { return group.receive(Rank{3}, Tag{1}, {}).wait(); });
  }

  // The survivor speaks first, since only it can tell that it has attached to the last agent.
  const auto greet = [&] { return old.send_synchronous(opposite, Tag{1}, one(opposite)).wait(); };
  Rank meant_for = no_rank;
  const auto hear = [&] { return old.receive(opposite, Tag{1}, one(meant_for)).wait(); };
  if (on_victim_machine()) persist(further, greet);
  persist(further, hear);
  if (!on_victim_machine()) persist(further, greet);
  EXPECT_EQ(meant_for, self);
}

TEST_F(Fault, LocalReadsEndAtAWithdrawal) {
  std::uint64_t word = 7;
  Region region = must(job().expose(one(word), Access::read));
  const Remote place = read_once_from_neighbour(region);
  std::uint64_t before = 0;
  EXPECT_EQ(must(group.read(place, one(before)).wait()).peer, place.owner);
  EXPECT_EQ(before, 7);
  must(group.barrier());
  region.withdraw();
  must(group.barrier());
  std::uint64_t seen = 1;
  EXPECT_EQ(cause_of(group.read(place, one(seen)).wait()), Cause::bad_key);
  EXPECT_EQ(seen, 1);
  must(group.barrier());
}

/// A stopped owner's memory is still there to be read.
TEST_F(Fault, LocalReadsEndWithTheirOwnersLoss) {
  std::uint64_t word = ::getpid();
  const Region region = must(job().expose(one(word), Access::read));
  const Remote place = read_once_from_neighbour(region);
  // This ends when the rank wakes, and finds that it was given up.
  if (self == Rank{2}) std::ignore = group.receive(Rank{3}, Tag{1}, {}).wait();
  if (self != Rank{3}) return;
  std::uint64_t owner = 0;
  must(group.read(place, one(owner)).wait());
  ::kill(static_cast<pid_t>(owner), SIGSTOP);
  const auto stopped_at = Clock::now();
  Cause cause = Cause::none;
  for (std::uint64_t seen = 0; cause == Cause::none && Clock::now() - stopped_at < 5s;) {
    cause = cause_of(group.read(place, one(seen)).wait());
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(cause, Cause::peer_stopped);
  ::kill(static_cast<pid_t>(owner), SIGCONT);
}

TEST_F(Fault, LocalReadsEndWithTheAgent) {
  std::uint64_t word = 7;
  const Region region = must(job().expose(one(word), Access::read));
  const Remote place = read_once_from_neighbour(region);
  const pid_t old_agent = agent();
  Request unmatched = group.receive(self, Tag{1}, {});
  gather_at(Rank{3});
  if (self == Rank{3}) ::kill(old_agent, SIGKILL);
  if (!on_victim_machine()) return;
  EXPECT_EQ(cause_of(unmatched.wait()), Cause::agent_lost);
  while (!job().statistics()) std::this_thread::sleep_for(10ms);
  std::uint64_t seen = 1;
  EXPECT_NE(cause_of(group.read(place, one(seen)).wait()), Cause::none);
  EXPECT_EQ(seen, 1);
  // It has sent through the lost agent, so its leave succeeds only once it has taken note of that.
  persist(job(), [&] { return group.send(self, Tag{2}, {}).wait(); });
}

TEST_F(Fault, PausedAgentCausesNoErrorEvenWithAFullRing) {
  std::jthread waker;
  if (self == Rank{3}) {
    const pid_t paused = agent();
    ::kill(paused, SIGSTOP);
    waker = std::jthread([=] {
      std::this_thread::sleep_for(2s);
      ::kill(paused, SIGCONT);
    });
  }
  constexpr std::uint64_t count = 20'000;
  const Rank opposite{self.value ^ 2};
  for (std::uint64_t index = 0; index < count; ++index) {
    must(group.send_buffered(opposite, Tag{1}, {}, {.immediate = index}));
  }
  std::vector<Request> requests(count);
  for (Request& request : requests) request = group.receive(opposite, Tag{1}, {});
  for (std::uint64_t index = 0; index < count; ++index) {
    ASSERT_EQ(must(requests[index].wait()).immediate, index);
  }
  must(job().flush());
  must(group.barrier());
  EXPECT_FALSE(job().next_event());
}

}  // namespace
}  // namespace orrery::conformance

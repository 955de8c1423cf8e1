// The collectives, in groups of every size up to the job's.
#include <algorithm>
#include <cmath>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

constexpr std::array<std::size_t, 4> sizes{0, 3, 8192, 200'000};

class Collectives : public Conformance {
 protected:
  /// The members are the last ranks, backwards, so that theirs differ from those in the world.
  void in_each_group(const std::function<void(const Group&)>& test) {
    std::vector<Rank> members;
    for (int rank = group.size() - 1; rank >= 0; --rank) {
      members.push_back(Rank{rank});
      const Group part = must(group.subgroup(fresh_context(), members));
      if (part.rank() != no_rank) {
        test(part);
      } else {
        EXPECT_EQ(cause_of(part.barrier()), Cause::bad_rank);
      }
    }
  }

  template <typename Number>
  static void reduce_as(const Group& part, std::size_t count) {
    const auto value = [](int rank, std::size_t index) {
      return static_cast<Number>(static_cast<int>((rank * 7 + index * 13) % 23) - 9);
    };
    for (const Reduction reduction : {Reduction::sum, Reduction::minimum, Reduction::maximum}) {
      std::vector<Number> values(count);
      for (std::size_t index = 0; index < count; ++index)
        values[index] = value(part.rank().value, index);
      must(part.allreduce(std::span{values}, reduction));
      for (std::size_t index = 0; index < count; ++index) {
        Number expected = value(0, index);
        for (int rank = 1; rank < part.size(); ++rank) {
          const Number next = value(rank, index);
          expected = reduction == Reduction::sum       ? expected + next
                     : reduction == Reduction::minimum ? std::min(expected, next)
                                                       : std::max(expected, next);
        }
        ASSERT_EQ(values[index], expected);
      }
    }
  }
};

TEST_F(Collectives, NobodyLeavesABarrierBeforeTheLastHasCome) {
  in_each_group([](const Group& part) {
    const auto now = [] { return std::chrono::steady_clock::now().time_since_epoch().count(); };
    for (int late = 0; late < part.size(); ++late) {
      if (part.rank().value == late) std::this_thread::sleep_for(2ms);
      std::int64_t last_came = now();
      must(part.barrier());
      const std::int64_t left = now();
      must(part.allreduce(one(last_came), Reduction::maximum));
      EXPECT_GE(left, last_came);
    }
  });
}

TEST_F(Collectives, BroadcastFromEveryRoot) {
  in_each_group([](const Group& part) {
    for (int root = 0; root < part.size(); ++root) {
      for (const std::size_t size : sizes) {
        Buffer data = filled(size, part.rank().value);
        must(part.broadcast(Rank{root}, std::span{data}));
        EXPECT_TRUE(is_filled(data, root));
      }
    }
  });
}

TEST_F(Collectives, AllgatherAlsoInPlace) {
  in_each_group([](const Group& part) {
    for (const std::size_t size : sizes) {
      for (const bool in_place : {false, true}) {
        Buffer apart(size);
        Buffer all(size * part.size());
        const auto part_of = [&](int rank) { return std::span{all}.subspan(rank * size, size); };
        const auto mine = in_place ? part_of(part.rank().value) : std::span{apart};
        fill(mine, part.rank().value);
        must(part.allgather(mine, std::span{all}));
        for (int rank = 0; rank < part.size(); ++rank) EXPECT_TRUE(is_filled(part_of(rank), rank));
      }
    }
  });
}

TEST_F(Collectives, AllreduceOfEveryElement) {
  in_each_group([](const Group& part) {
    reduce_as<std::int32_t>(part, 5);
    reduce_as<std::uint32_t>(part, 5);
    reduce_as<std::int64_t>(part, 0);
    reduce_as<std::int64_t>(part, 10'000);
    reduce_as<std::uint64_t>(part, 5);
    reduce_as<float>(part, 5);
    reduce_as<double>(part, 1024);
  });
}

TEST_F(Collectives, AllreduceGivesEveryoneTheSameBits) {
  in_each_group([](const Group& part) {
    const int rank = part.rank().value;
    for (const Reduction reduction : {Reduction::sum, Reduction::minimum, Reduction::maximum}) {
      std::array values{std::pow(-10.1, rank * 5 % 17), rank % 2 == 0 ? 0.0 : -0.0,
                        rank == 1 ? std::nan("") : 1.0};
      must(part.allreduce(std::span{values}, reduction));
      std::vector<std::array<std::uint64_t, 3>> all(part.size());
      must(part.allgather(std::span{values}, std::span{all}));
      EXPECT_THAT(all, testing::Each(all[0]));
    }
  });
}

TEST_F(Collectives, AreUnseenByWildcards) {
  Request wildcard = group.receive(any_source, any_tag, {});
  must(group.barrier());
  EXPECT_FALSE(wildcard.test());
}

/// No agent knows of this failure, so only farewells can end the others' waits.
TEST_F(Collectives, OneMembersFailureFailsAllAndHangsNone) {
  for (const std::size_t count : {1, 100'000}) {
    in_each_group([&](const Group& part) {
      if (part.size() == 1) return;
      std::vector<double> values(part.rank().value == part.size() / 2 ? count + 1 : count);
      EXPECT_THAT(cause_of(part.allreduce(std::span{values}, Reduction::sum)),
                  testing::AnyOf(Cause::bad_argument, Cause::group_broken));
      EXPECT_EQ(cause_of(part.barrier()), Cause::group_broken);
      EXPECT_EQ(cause_of(part.broadcast(Rank{0}, std::span{values})), Cause::group_broken);
    });
  }
}

/// Short and long values have schedules of their own, and each half agrees within itself.
TEST_F(Collectives, HalvesWithShortAndLongValuesFailAndDoNotHang) {
  for (const std::size_t count : {0, 1}) {
    in_each_group([&](const Group& part) {
      if (part.size() == 1) return;
      std::vector<double> values(part.rank().value < part.size() / 2 ? 2000 : count);
      EXPECT_THAT(cause_of(part.allreduce(std::span{values}, Reduction::sum)),
                  testing::AnyOf(Cause::bad_argument, Cause::group_broken));
    });
  }
}

TEST_F(Collectives, MembersMayHaveMadeTheGroupInDifferentWays) {
  const Context context = fresh_context();
  const std::vector<Address> addresses = gather(job().address());
  const Group same = must(self.value == group.size() - 1 ? job().group(context, addresses)
                                                         : group.with_context(context));
  reduce_as<std::int32_t>(same, 5);
}

/// The root has a thread for each group, since a send may wait for its receive.
TEST_F(Collectives, TwoGroupsOfOneContextDoNotMixTheirs) {
  if (group.size() == 1 || self.value > 1) return;
  const Context context = fresh_context();
  const Group forwards = must(group.subgroup(context, std::array{Rank{0}, Rank{1}}));
  const Group backwards = must(group.subgroup(context, std::array{Rank{1}, Rank{0}}));
  int first = self.value == 0 ? 1 : 0;
  int second = self.value == 0 ? 2 : 0;
  if (self.value == 0) {
    const std::jthread early([&] { must(forwards.broadcast(Rank{0}, one(first))); });
    std::this_thread::sleep_for(100ms);
    must(backwards.broadcast(Rank{1}, one(second)));
  } else {
    must(backwards.broadcast(Rank{1}, one(second)));
    must(forwards.broadcast(Rank{0}, one(first)));
  }
  EXPECT_EQ(first, 1);
  EXPECT_EQ(second, 2);
}

TEST_F(Collectives, EqualGroupsAreOneWheneverEachMemberMakesItAnew) {
  const Context context = fresh_context();
  Group same = must(group.with_context(context));
  for (int turn = 1; turn <= 3; ++turn) {
    if (turn == (self == Rank{0} ? 3 : 2)) same = must(group.with_context(context));
    int value = self == Rank{0} ? turn : 0;
    must(same.broadcast(Rank{0}, one(value)));
    ASSERT_EQ(value, turn);
  }
}

TEST_F(Collectives, AreRefusedInAGroupThatHasAMemberTwice) {
  std::vector<Address> addresses = gather(job().address());
  addresses.push_back(addresses.front());
  const Group twice = must(job().group(fresh_context(), addresses));
  EXPECT_EQ(cause_of(twice.barrier()), Cause::bad_argument);
  EXPECT_EQ(cause_of(twice.broadcast(Rank{0}, Bytes{})), Cause::bad_argument);
}

TEST_F(Collectives, GoOnAfterTheGroupHasGrown) {
  const std::vector<Address> addresses = gather(job().address());
  const Group growing = must(job().group(fresh_context(), {}));
  for (const Address& address : addresses) {
    const Rank newcomer = must(growing.add({&address, 1}));
    if (growing.rank() == no_rank) continue;
    for (const int expected : {1, 2}) {
      int value = growing.rank() == newcomer ? expected : 0;
      must(growing.broadcast(newcomer, one(value)));
      ASSERT_EQ(value, expected);
    }
  }
}

TEST_F(Collectives, ABrokenGroupLeavesNoEnvelopesBehind) {
  const auto waiting = [&] {
    must(group.barrier());
    return must(job().statistics()).waiting_envelopes;
  };
  constexpr int rounds = 200;
  const std::uint64_t before = waiting();
  for (int round = 0; round < rounds; ++round) {
    std::vector<double> values(self == Rank{0} ? 2 : 1);
    std::ignore =
        must(group.with_context(fresh_context())).allreduce(std::span{values}, Reduction::sum);
  }
  // A few may be on their way, or belong to ranks that have gone on.
  EXPECT_LT(waiting(), before + rounds / 4);
  must(group.barrier());
}

/// The root only sends, so it may never fail, and never close the context at the leaf.
TEST_F(Collectives, AMemberThatFailedAloneKeepsNothingOfLaterCollectives) {
  if (group.size() == 1) return;
  constexpr int rounds = 200;
  const Group pair = must(group.subgroup(fresh_context(), std::array{Rank{0}, Rank{1}}));
  const std::uint64_t before = must(job().statistics()).waiting_envelopes;
  std::vector<double> values(self == Rank{0} ? 1 : 2);
  const auto broadcast = [&] { return pair.broadcast(Rank{0}, std::span{values}).has_value(); };
  if (self.value < 2) {
    EXPECT_EQ(broadcast(), self == Rank{0});
  }
  must(group.barrier());
  for (int round = 0; self == Rank{0} && round < rounds && broadcast();) ++round;
  must(group.barrier());
  EXPECT_LT(must(job().statistics()).waiting_envelopes, before + rounds / 4);
  must(group.barrier());
}

/// A broadcast can fail at a leaf alone. The others are in a later collective by then, which that
/// member never calls.
TEST_F(Collectives, AFailureReachesThoseWhoHaveMovedOn) {
  for (const std::size_t count : {1, 100'000}) {
    in_each_group([&](const Group& part) {
      if (part.size() == 1) return;
      const bool odd_one = part.rank() == Rank{1};
      std::vector<double> values(odd_one ? 2 : 1);
      if (!part.broadcast(Rank{0}, std::span{values})) return;
      EXPECT_FALSE(odd_one);
      values.resize(count);
      EXPECT_EQ(cause_of(part.allreduce(std::span{values}, Reduction::sum)), Cause::group_broken);
    });
  }
}

/// The first rank sends the last one more than the cap lets it keep.
class Flooded : public Conformance {
 protected:
  void flood() {
    while (sends.size() < flood_size) sends.push_back(group.send(last, Tag{1}, {}));
    // Until the flood is held, a send would still get there.
    EXPECT_EQ(cause_of(sends.back().wait(100ms)), Cause::timed_out);
  }
  void drain() {
    for (std::size_t taken = 0; self == last && taken < flood_size; ++taken)
      must(group.receive(first, Tag{1}, {}).wait());
    must(wait_all(sends));
  }

  static constexpr std::size_t flood_size = 40;
  const Rank first{0};
  const Rank last{group.size() - 1};
  const Group pair = must(group.subgroup(fresh_context(), std::array{first, last}));
  std::vector<Request> sends;
};

TEST_F(Flooded, ABarrierGetsPastWhatIsHeldAtTheCap) {
  if (self == first) flood();
  if (self == first || self == last) must(pair.barrier());
  must(group.barrier());
  drain();
}

/// The last rank fails the first broadcast, and so never asks for the second.
TEST_F(Flooded, AMemberWhoseSendIsHeldAtTheCapHearsOfTheFailure) {
  must(group.barrier());
  std::vector<double> values(self == last ? 2 : 1);
  if (self == first) {
    must(pair.broadcast(first, std::span{values}));
    flood();
    EXPECT_EQ(cause_of(pair.broadcast(first, std::span{values})), Cause::group_broken);
    must(group.receive(last, Tag{2}, {}).wait());
  } else if (self == last) {
    EXPECT_EQ(cause_of(pair.broadcast(first, std::span{values})), Cause::bad_argument);
    must(group.send_synchronous(first, Tag{2}, {}).wait());
  }
  drain();
}

}  // namespace
}  // namespace orrery::conformance

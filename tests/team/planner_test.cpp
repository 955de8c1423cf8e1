// Which machines a view does without, when paths are cut or keep failing.
#include "team/protocol/planner.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "team/protocol/flap_damper.hpp"

namespace orrery::team {
namespace {

using testing::ElementsAre;

/// One promise for each entry, which is the machine of that rank.
Promises promises_on(const std::vector<int>& machines) {
  Promises promises;
  for (Rank rank; const int machine : machines) {
    promises[rank] = {.rank = rank, .token = first_start, .machine = machine, .rack = machine};
    ++rank.value;
  }
  return promises;
}

SharedView plan(const Promises& promises, Shape shape) {
  std::vector<int> machines;
  for (const auto& [rank, promise] : promises) machines.push_back(promise.machine);
  return plan_successor(*View::founding(machines), promises, shape).value();
}

TEST(Planner, TriesThePathThatFailedLongestAgoFirst) {
  Promises promises = promises_on({0, 1, 2, 3});
  promises[{0}].unreliable = {{{1}, 8000}};
  promises[{2}].unreliable = {{{3}, 50}};
  EXPECT_THAT(plan(promises, {4, 3, 2})->participants, ElementsAre(Rank{0}, Rank{1}, Rank{2}));
}

TEST(Planner, DoesWithoutTheSmallerEndOfACut) {
  Promises promises = promises_on({0, 1, 1, 2});
  promises[{0}].suspects = {{1}};
  EXPECT_THAT(plan(promises, {3, 3, 2})->participants, ElementsAre(Rank{1}, Rank{2}, Rank{3}));
}

TEST(Planner, WantsAMachineBackIfACopyIsMissingWithoutIt) {
  Promises promises = promises_on({0, 1, 2});
  promises[{0}].suspects = {{2}};
  EXPECT_THAT(plan(promises, {2, 2, 3})->needed, ElementsAre(Rank{2}));
  EXPECT_THAT(plan(promises, {2, 2, 2})->needed, ElementsAre());
}

TEST(Planner, GivesUpNoCopyToAvoidAPathThatPassesProbes) {
  Promises promises = promises_on({0, 1, 2});
  promises[{0}].unreliable = {{{1}, 50, true}, {{2}, 50, true}};
  promises[{1}].unreliable = {{{2}, 50, true}};
  EXPECT_EQ(plan(promises, {3, 1, 3})->participants.size(), 3);
  EXPECT_EQ(plan(promises, {3, 1, 1})->participants.size(), 1);
  promises[{1}].unreliable = {{{2}, 50, false}};
  EXPECT_EQ(plan(promises, {3, 1, 3})->participants.size(), 2);
}

TEST(Planner, PrefersCopiesToSlots) {
  Promises promises = promises_on({0, 0, 0, 1, 2});
  promises[{0}].suspects = {{3}, {4}};
  EXPECT_THAT(plan(promises, {5, 1, 2})->participants, ElementsAre(Rank{3}, Rank{4}));
}

TEST(Planner, HoldsUpRepairsOnlyAfterARepairThatChangedNothing) {
  Promises promises = promises_on({0, 1, 2});
  const SharedView view = plan(promises, {2, 2, 2});
  EXPECT_EQ(plan_successor(*view, promises, view->shape).value()->repair_after, 1);
  promises[{0}].repairs = true;
  EXPECT_EQ(plan_successor(*view, promises, view->shape).value()->repair_after, 2);
}

/// Machines of one rank each, of which the last `idle` stand by.
struct TeamWithSpares {
  TeamWithSpares(int machines, std::uint32_t idle, int racks) {
    std::vector<int> numbers(machines);
    std::iota(numbers.begin(), numbers.end(), 0);
    promises = promises_on(numbers);
    for (auto& [rank, promise] : promises) promise.rack = rank.value % racks;
    view = plan(promises, {machines - idle, 1, 3});
  }
  SharedView replace(std::vector<int> slow, std::vector<int> sound) {
    promises.begin()->second.slow = std::move(slow);
    promises.begin()->second.sound = std::move(sound);
    return view = plan_successor(*view, promises, view->shape).value();
  }

  Promises promises;
  SharedView view;
};

TEST(Planner, AChangeAmongRacksLeavesAllOtherCopiesWhereTheyAre) {
  TeamWithSpares team(40, 10, 5);
  const SharedView before = team.view;
  const SharedView after = team.replace({4, 3, 17, 20}, {30, 31, 32, 33, 34, 35, 36, 37, 38, 39});
  ASSERT_EQ(after->reliefs.size(), 4);
  auto expected = before->holders;
  for (const auto& [from, to] : after->reliefs) {
    for (auto& holders : expected) std::ranges::replace(holders, from, to);
  }
  EXPECT_EQ(after->holders, expected);
  EXPECT_THAT(after->lost, ElementsAre());
}

TEST(Planner, NoMachineStandsInThatHasLessRoomOrIsGone) {
  TeamWithSpares team(6, 3, 6);
  team.promises[{1}].checkpoint_bytes = team.promises[{5}].checkpoint_bytes = 1000;
  team.promises.erase({3});
  EXPECT_THAT(team.replace({1}, {3, 4})->reliefs, testing::IsEmpty());
  EXPECT_EQ(team.replace({1}, {3, 4, 5})->holders[1].front(), Rank{5});
}

TEST(Planner, ASlowMachineIsTheLastToFillAGap) {
  TeamWithSpares team(5, 2, 5);
  team.replace({1}, {3});
  team.promises.erase({2});
  EXPECT_EQ(team.replace({}, {})->holders[2].front(), Rank{4});
  team.promises.erase({4});
  EXPECT_EQ(team.replace({}, {})->holders[2].front(), Rank{1});
}

TEST(Planner, NeedsNoHolderOfACheckpointThatIsOnlyOnDisk) {
  Promises promises = promises_on({0, 1, 2, 3, 4});
  const SharedView view = plan(promises, {3, 3, 2, Storage::disk});
  for (auto& [rank, promise] : promises) promise.ready = {{1, 2}, {40}, 3};
  const SharedView next = plan_successor(*view, promises, view->shape).value();
  EXPECT_TRUE(next->starts_from_disk());
  EXPECT_EQ(next->base.label.step, 40);
  EXPECT_EQ(plan_successor(*view, promises, {3, 3, 2, Storage::memory_and_disk}).error(),
            Ending::checkpoint_lost);
}

/// A team whose processes die at work, and which never gets to a checkpoint.
class DyingTeam {
 public:
  DyingTeam(const std::vector<int>& machines, Shape shape)
      : promises_(promises_on(machines)), view_(plan(promises_, shape)) {}

  void crash(Slot slot) { replace_owner(slot, true); }
  void kill(Slot slot) { replace_owner(slot, false); }
  [[nodiscard]] const View& view() const { return *view_; }
  [[nodiscard]] Rank owner(Slot slot) const { return view_->holders.at(slot).front(); }

 private:
  void replace_owner(Slot slot, bool crashed) {
    ASSERT_EQ(view_->outcome, Ending::running);
    Promise& successor = promises_.at(owner(slot));
    ++successor.token.value;
    successor.is_newcomer = true;
    successor.follows_crash = crashed;
    view_ = plan_successor(*view_, promises_, view_->shape).value();
    successor.is_newcomer = false;
  }

  Promises promises_;
  SharedView view_;
};

TEST(Deaths, OnlyTheCrashesOfOneSlotEndATeam) {
  DyingTeam team({0, 1, 2, 3}, {3, 3, 2});
  for (Slot count = 0; count < 3 * (crash_limit - 1); ++count) team.crash(count % 3);
  team.crash(1);
  EXPECT_EQ(team.view().outcome, Ending::keeps_crashing);
}

TEST(Deaths, KillsEndATeamOnlyIfOneSlotNeverOutlivesAView) {
  DyingTeam team({0, 1, 2}, {3, 3, 2});
  for (Slot count = 0; count < 6 * kill_limit; ++count) team.kill(count % 3);
  for (Slot count = 0; count < kill_limit; ++count) team.kill(0);
  EXPECT_EQ(team.view().outcome, Ending::keeps_crashing);
}

TEST(Deaths, ASlotGoesToTheSoundestMachine) {
  DyingTeam team({0, 1, 1, 2}, {2, 2, 2});
  team.kill(1);
  EXPECT_EQ(team.owner(1), Rank{3});
  team.kill(1);
  EXPECT_EQ(team.owner(1), Rank{2});
}

TEST(Deaths, ATeamShrinksToDoWithoutAMachineThatKeepsCrashing) {
  DyingTeam team({0, 1, 2}, {3, 2, 3});
  for (Slot count = 0; count < machine_crash_limit; ++count) team.crash(1);
  EXPECT_THAT(team.view().holders, ElementsAre(testing::SizeIs(3), testing::SizeIs(3)));
  EXPECT_THAT(team.view().needed, ElementsAre(Rank{1}));
}

/// Rank 0's damper, in a team of two machines.
class Flaps : public testing::Test, Host {
 protected:
  void enter_next_view() {
    auto next = std::make_shared<View>(*plan(promises_on({0, 1}), {2, 2, 2}));
    next->number = environment_.view->number + 1;
    environment_.view = next;
  }
  void lose_next_view() {
    enter_next_view();
    damper_.note_loss(peer, {});
  }
  Duration wait_out_the_hold() {
    const Instant start = environment_.now;
    while (damper_.distrusts(peer)) environment_.now += 1s;
    return environment_.now - start;
  }

  static constexpr Rank peer{1};
  Environment environment_{
      .host = *this, .self = {{0}, first_start}, .patience = 60s, .view = View::founding({0, 1})};
  FlapDamper damper_{environment_};

 private:
  void send(Rank /*to*/, Message /*message*/) override {}
  std::optional<Address> next_address() override { return {}; }
  bool enter_view(const SharedView& /*view*/, bool /*as_member*/) override { return true; }
  void leave_view() override {}
  void send_shard(Rank /*to*/, ShardId /*shard*/) override {}
  void receive_shard(Rank /*from*/, ShardId /*shard*/) override {}
  void drop_shard(ShardId /*shard*/) override {}
};

TEST_F(Flaps, LossesWithWorkBetweenThemAreNotHeldAgainstAMachine) {
  lose_next_view();
  enter_next_view();
  damper_.note_progress();
  damper_.note_loss(peer, {});
  EXPECT_FALSE(damper_.distrusts(peer));
}

TEST_F(Flaps, AMachineIsLostOnlyOnceInAView) {
  lose_next_view();
  damper_.note_loss(peer, {});
  EXPECT_FALSE(damper_.distrusts(peer));
}

TEST_F(Flaps, APathThatBreaksEveryViewIsAvoidedForLongerEachTime) {
  lose_next_view();
  for (const int factor : {1, 2, 4, 8, 16, 32}) {
    lose_next_view();
    EXPECT_EQ(wait_out_the_hold(), factor * first_flap_hold);
  }
}

}  // namespace
}  // namespace orrery::team

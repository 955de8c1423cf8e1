#include <gmock/gmock.h>

#include "cli/status/views.hpp"
#include "wire/team_note.hpp"

namespace orrery::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using wire::Activity;
using wire::Wait;
using Kind = Finding::Kind;

constexpr std::uint64_t old = 5000;

/// A job's censuses, written by hand.
class Scene {
 public:
  Scene(std::uint16_t machines, std::uint16_t ranks_per_machine) {
    for (std::uint16_t machine = 0; machine < machines; ++machine) {
      const wire::AgentId agent_id{.machine = {machine}};
      job.table.machines.push_back(agent_id);
      responses.push_back({agent_id, wire::Snapshot{.header = {agent_id}}});
      for (std::uint16_t slot = 0; slot < ranks_per_machine; ++slot) {
        job.table.ranks.push_back({{machine}, {slot}});
        responses.back().snapshot->endpoints.push_back({.slot = {slot}, .owner = {.process = 1}});
      }
    }
  }

  void post(int rank, int peer, wire::Pending pending = {Activity::receive}) {
    ++add(&wire::Snapshot::operations, rank, peer, pending).operations;
  }
  void deliver(int rank, int peer, wire::Pending pending) {
    ++add(&wire::Snapshot::messages, rank, peer, pending).messages;
  }

  [[nodiscard]] JobSnapshot job_snapshot() const { return JobSnapshot::of(job, responses); }
  [[nodiscard]] std::vector<Kind> kinds() const {
    std::vector<Kind> found;
    for (const Finding& finding : diagnose(job_snapshot())) found.push_back(finding.kind);
    return found;
  }

  JobAccess job;
  std::vector<Response> responses;
  std::uint64_t age = old;

 private:
  wire::SnapshotEndpoint& add(std::vector<wire::Pending> wire::Snapshot::*list, int rank, int peer,
                              wire::Pending pending) {
    const wire::PeerId place = job.table.ranks[rank];
    pending.slot = place.slot;
    pending.peer = peer < 0 ? wire::any_peer : job.table.ranks[peer];
    pending.age_milliseconds = age;
    wire::Snapshot& snapshot = *responses[place.machine.value].snapshot;
    (snapshot.*list).push_back(pending);
    return snapshot.endpoints[place.slot.value];
  }
};

TEST(Diagnosis, ACycleLeavesOutThoseWhoMerelyWaitForIt) {
  Scene scene(5, 1);
  for (const auto& [rank, peer] : {std::pair{0, 1}, {1, 4}, {1, 2}, {2, 3}, {3, 1}}) {
    scene.post(rank, peer);
  }
  ASSERT_THAT(scene.kinds(), ElementsAre(Kind::cycle, Kind::straggler));
  EXPECT_THAT(diagnose(scene.job_snapshot())[0].parties, ElementsAre(1, 2, 3));
}

TEST(Diagnosis, NobodyWaitsForASpare) {
  Scene scene(3, 1);
  for (Response& response : scene.responses) response.snapshot->pace.ranks = {{.waiting = 500}};
  scene.responses[2].snapshot->pace.ranks[0].waiting = 0;
  EXPECT_THAT(as_text(scene.job_snapshot(), {}, Detail::fitting),
              HasSubstr("The others wait for rank 2 on machine 2: more work"));
  scene.post(2, -1,
             {.activity = Activity::receive,
              .context = wire::team_report_context,
              .tag = wire::team_spare_tag});
  EXPECT_THAT(scene.job_snapshot().verdict.laggards, IsEmpty());
}

TEST(Diagnosis, YoungWaitsAreOrdinaryTraffic) {
  Scene scene(2, 1);
  scene.age = suspicious_milliseconds - 1;
  scene.post(0, 1);
  scene.post(1, 0);
  scene.deliver(0, 1, {.tag = {1}});
  EXPECT_THAT(scene.kinds(), IsEmpty());
}

TEST(Diagnosis, ASendThatHasMatchedWaitsForNobody) {
  Scene scene(2, 1);
  for (const int rank : {0, 1}) scene.post(rank, 1 - rank, {Activity::send, Wait::receive});
  EXPECT_THAT(scene.kinds(), ElementsAre(Kind::cycle));

  scene.responses[0].snapshot->operations[0].sequence = 64;
  scene.post(1, 0, {.activity = Activity::receive, .wait = Wait::turn, .sequence = 64});
  EXPECT_THAT(scene.kinds(), IsEmpty());
}

TEST(Diagnosis, WildcardsHideACycleButNotAStandstill) {
  Scene scene(2, 1);
  scene.post(0, -1);
  EXPECT_THAT(scene.kinds(), IsEmpty());
  scene.post(1, 0);
  EXPECT_THAT(scene.kinds(), ElementsAre(Kind::standstill));
}

TEST(Diagnosis, AMismatchDiffersInJustOneThing) {
  const auto kinds_with = [](int source, wire::Pending message) {
    Scene scene(3, 1);
    scene.post(0, 1, {.activity = Activity::receive, .tag = {7}});
    scene.deliver(0, source, message);
    return scene.kinds();
  };
  EXPECT_EQ(kinds_with(1, {.tag = {8}})[0], Kind::tag_mismatch);
  EXPECT_EQ(kinds_with(1, {.context = {1}, .tag = {7}})[0], Kind::context_mismatch);
  EXPECT_EQ(kinds_with(1, {.context = {1}, .tag = {8}})[0], Kind::straggler);
  EXPECT_EQ(kinds_with(2, {.tag = {8}})[0], Kind::straggler);
  EXPECT_EQ(kinds_with(1, {.context = {1U << 31}, .tag = {8}})[0], Kind::straggler);
}

TEST(Diagnosis, MpiRanksOfHostsWithTablesOfTheirOwnAreOneJob) {
  const wire::AgentId here{.job = 1};
  const wire::AgentId there{.job = 2};
  const auto snapshot_of = [](wire::AgentId self, wire::AgentId other, Rank rank) {
    return wire::Snapshot{
        .header = {self},
        .endpoints = {{.owner = {1, rank}, .operations = 1}},
        .links = {{.agent_id = other, .id = {1}}},
        .operations = {{.activity = Activity::receive, .peer = {{1}}, .age_milliseconds = old}}};
  };
  const JobSnapshot job_snapshot = JobSnapshot::of(
      {.table = {.machines = {here}}},
      {{here, snapshot_of(here, there, {4})}, {there, snapshot_of(there, here, {9})}});
  EXPECT_THAT(diagnose(job_snapshot).at(0).text, HasSubstr("rank 9 waits to receive from rank 4"));
}

TEST(Diagnosis, FourThousandRanksFitOnAScreen) {
  Scene scene(500, 8);
  for (int rank = 0; rank < 4000; ++rank) {
    for (std::uint64_t tag = 0; tag < 10; ++tag) {
      scene.post(rank, (rank + 1) % 4000, {.activity = Activity::receive, .tag = {tag}});
    }
    scene.deliver(rank, (rank + 1) % 4000, {.tag = {99}});
  }
  const JobSnapshot job_snapshot = scene.job_snapshot();
  const std::string text = as_text(job_snapshot, diagnose(job_snapshot), Detail::fitting);
  EXPECT_LT(std::ranges::count(text, '\n'), 40) << text;
  EXPECT_THAT(text, HasSubstr("Cycle of waits among ranks 0-3999"));
  EXPECT_THAT(text, HasSubstr("And 3997 more of the kind"));
  EXPECT_THAT(text, HasSubstr("40000 receives from ranks 0-3999"));
}

}  // namespace
}  // namespace orrery::cli

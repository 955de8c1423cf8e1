#include "cli/status/stuck_collectives.hpp"

#include <map>

#include "cli/status/diagnosis.hpp"
#include "core/collective/signature.hpp"

namespace orrery::cli {
namespace {

StuckCollective describe(const JobSnapshot& job_snapshot, std::span<const Entry* const> steps) {
  const wire::Pending& first = steps.front()->pending;
  StuckCollective stuck{
      fmt::format("{} in {}", name_of_collective(first.tag), steps.front()->label().context)};
  for (const Entry* step : steps) {
    stuck.inside.insert(step->party);
    if (is_stuck(*step) && step->peer != anybody) stuck.absent.insert(step->peer);
  }
  const auto is_excused = [&](PartyIndex party) {
    return stuck.inside.contains(party) || !job_snapshot.parties[party].seen;
  };
  std::erase_if(stuck.absent, is_excused);
  // While one member is absent, no other can have finished, except in a broadcast.
  if (!stuck.absent.empty() && collective::group_in(first.tag) == job_snapshot.world &&
      collective::kind_in(first.tag) != collective::Kind::broadcast) {
    for (PartyIndex party = 0; party < job_snapshot.parties.size(); ++party) {
      if (job_snapshot.parties[party].rank != no_rank && !is_excused(party))
        stuck.absent.insert(party);
    }
  }
  return stuck;
}

}  // namespace

std::vector<StuckCollective> find_stuck_collectives(const JobSnapshot& job_snapshot) {
  std::map<std::pair<Context, wire::Fingerprint>, std::vector<const Entry*>> by_group;
  for (const Entry& operation : job_snapshot.operations) {
    const wire::Pending& step = operation.pending;
    if (has_tag(step.activity) && step.context.value >= wire::private_contexts)
      by_group[{step.context, collective::group_in(step.tag)}].push_back(&operation);
  }
  std::vector<StuckCollective> found;
  for (const auto& [group, steps] : by_group) {
    StuckCollective stuck = describe(job_snapshot, steps);
    if (!stuck.absent.empty()) found.push_back(std::move(stuck));
  }
  return found;
}

}  // namespace orrery::cli

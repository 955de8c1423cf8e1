#include "sim/checks/deadline.hpp"

#include "base/error_deadline.hpp"
#include "core/membership/neighbourhood.hpp"
#include "sim/checks/open_bugs.hpp"

namespace orrery::sim {
namespace {

/// The contract's time for a machine to report after it wakes.
constexpr Duration time_after_waking = 500ms;
/// Its time for a machine to find out that the job was suspended.
constexpr TimeLimit time_to_ask = at_most(110ms);
/// Two neighbours that have been in touch for this long have compared their clocks.
constexpr TimeLimit acquaintance = at_most(1500ms);

/// Whether the two were in touch from before the pause until after it, but for the pause itself.
bool is_witness(World& world, Site site, const Agent& sleeper, const Agent::Pause& pause) {
  const Instant from = pause.start - acquaintance;
  const Instant until = pause.end + time_after_waking;
  const auto interferes = [&](const Outage& outage) {
    const bool same = outage.start == pause.start && outage.end == pause.end;
    return outage.kind != Outage::Kind::reset && !same && outage.touches(site, sleeper.site()) &&
           outage.start <= until && outage.end >= from;
  };
  const auto serves = [&](const Agent& agent) {
    return agent.site() == site && agent.started_at() <= from &&
           (agent.alive() || agent.halted_at() > until);
  };
  const auto is_successor = [&](const Agent& agent) {
    return agent.site() == sleeper.site() && agent.started_at() > sleeper.started_at() &&
           agent.started_at() <= until;
  };
  return sleeper.started_at() <= from && std::ranges::any_of(world.agents, serves) &&
         std::ranges::none_of(world.agents, is_successor) &&
         std::ranges::none_of(world.outages.all(), interferes) &&
         !world.network.dropped_a_datagram(site, sleeper.site(), from, until);
}

bool had_witness(World& world, const Agent& sleeper, const Agent::Pause& pause) {
  const wire::MachineId place = sleeper.agent_id().machine;
  const Site first_of_job = sleeper.site() - place.value;
  bool found = false;
  core::Neighbourhood(sleeper.table().machines.size())
      .for_each_neighbour(place, [&](wire::MachineId neighbour) {
        found = found || is_witness(world, first_of_job + neighbour.value, sleeper, pause);
      });
  return found;
}

/// For how much of that pause, and of the asking after it, some one other machine was paused too.
/// The sleeper gets no more allowance than that, whatever it has left out.
Duration time_shared(World& world, const Agent& sleeper, const Agent::Pause& pause) {
  Duration most{};
  for (const Agent& other : world.agents) {
    if (other.site() == sleeper.site()) continue;
    Duration shared{};
    for (const Agent::Pause& its : other.pauses()) {
      const Instant end = std::min(its.end, pause.end + time_to_ask);
      shared += std::max(end - std::max(its.start, pause.start), Duration{});
    }
    most = std::max(most, shared);
  }
  return most;
}

/// Puts `due` off by the suspensions before it, and by the pauses that the agent had no way to know
/// of.
Instant without_unknowable_pauses(World& world, const Agent& agent, Instant since, Instant due) {
  for (const Agent::Pause& pause : agent.pauses()) {
    if (pause.left_out > 0ns && pause.start <= due) {
      due += std::clamp(pause.end + time_to_ask - since, Duration{},
                        std::min(pause.left_out, time_shared(world, agent, pause)));
    }
    if (pause.clock_runs || pause.end <= since || pause.start > due || pause.end > world.now())
      continue;
    if (!had_witness(world, agent, pause)) due += pause.end - std::max(pause.start, since);
  }
  return due;
}

}  // namespace

Instant error_due(World& world, const Agent& listener, Instant since, const Agent* rank_agent) {
  Instant due = since + error_deadline;
  if (rank_agent != nullptr && rank_agent != &listener)
    due = without_unknowable_pauses(world, *rank_agent, since, due);
  due = without_unknowable_pauses(world, listener, since, due);
  for (const Agent::Pause& pause : listener.pauses()) {
    if (pause.start > due) break;
    if (pause.end == Instant::max()) return Instant::max();
    due = std::max(due, pause.end + time_after_waking);
  }
  return due;
}

void blame_late_error(World& world, const Operation& operation, Instant at, Instant due,
                      Instant behind_holdups) {
  const std::string how =
      fmt::format("promise 4: {} is {:.2f} s late", operation, seconds(at - due));
  world.timeline.require(at <= behind_holdups, "{}", how);
  if (at <= behind_holdups) world.timeline.show_open_bug(late_errors_in_holdups, how);
}

}  // namespace orrery::sim

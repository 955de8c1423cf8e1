#include "sim/checks/failures.hpp"

#include <ranges>

namespace orrery::sim {
namespace {

using Kind = Operation::Kind;
using State = Process::State;

constexpr Duration sweep_interval = 250ms;
/// The contract's: a rank that is stopped for no longer than this has caused no error.
constexpr Duration harmless_stop = 2s;

bool names_a_peer(const Operation& operation) {
  return operation.kind <= Kind::access && !operation.wildcard();
}

bool is_loss(Cause cause) {
  return cause >= Cause::peer_died && cause <= Cause::agent_lost;
}

std::pair<std::size_t, std::size_t> pair_of(const Agent& one, const Agent& other) {
  return {one.card().incarnation.value, other.card().incarnation.value};
}

}  // namespace

FailureCheck::FailureCheck(World& world) : world_(world) {
  world_.after_fault = [this] {
    world_.timeline.after(0s, [this] { time_pending(); });
    check_everybody_told_at(world_.now() + deadline);
  };
  sweep();
}

template <typename Holds>
bool FailureCheck::any_occupant(Process& process, wire::PeerId peer, Holds holds) {
  const Site site = world_.agent_named(process.agent(), peer.machine).site();
  const auto had_one = [&](const Agent& agent) {
    return agent.site() == site &&
           std::ranges::any_of(agent.processes(), [&](const Process* other) {
             return other->id().slot == peer.slot && holds(*other);
           });
  };
  // The first agents are in the order of their sites, and successors come after them.
  return had_one(world_.agents[site]) ||
         std::any_of(world_.agents.begin() + world_.sites(), world_.agents.end(), had_one);
}

void FailureCheck::posted(Operation& operation) {
  Process& process = *operation.owner;
  if (operation.wildcard()) {
    for (const auto& [peer, standing] : process.standings) {
      if (standing.fails_wildcards() && process.is_member(peer, operation.context)) {
        doomed_.emplace(&operation, Moment{operation.posted.time, 0});
      }
    }
  }
  if (!names_a_peer(operation)) return;
  time_operation(operation);
  if (process.standings[operation.peer].state != Standing::State::good) return;
  Agent& here = process.agent();
  Agent& there = world_.agent_named(here, operation.peer.machine);
  const Process* other = there.occupant(operation.peer.slot);
  if (other == nullptr || !other->present() || !process.receiving) return;
  if (first_posts_.emplace(pair_of(here, there), world_.now()).second) {
    acquainted_.emplace_back(&here, &there);
    world_.timeline.after(deadline, [this, &here, &there] { check_pair_told(here, there); });
  }
}

void FailureCheck::completed(Operation& operation) {
  if (operation.wildcard()) check_wildcard(operation);
  if (waits_.contains(&operation)) time_operation(operation);
  waits_.erase(&operation);
  world_.timeline.require(is_explained(operation), "promise 4: {} failed with {} for no reason",
                          operation, operation.report->cause);
}

void FailureCheck::announced(Process& process, const wire::PeerReport& report) {
  if (report.change != PeerChange::lost) return;
  world_.timeline.require(is_justified(process, report), "promise 4: {} was falsely told of {}: {}",
                          process, report.peer, report.cause);
  for (const Operation* operation : process.pending | std::views::values) {
    if (operation->wildcard() && process.is_member(report.peer, operation->context)) {
      doomed_.emplace(operation, world_.moment());
    }
  }
}

Agent* FailureCheck::agent_awaited(Agent& here, wire::PeerId peer) {
  if (!here.alive() || world_.superseded(here) || hears_zombie(here, peer.machine)) return nullptr;
  return &world_.agent_named(here, peer.machine);
}

void FailureCheck::time_operation(const Operation& operation) {
  Agent& here = operation.owner->agent();
  Agent* there = agent_awaited(here, operation.peer);
  const Process* other = there != nullptr ? there->occupant(operation.peer.slot) : nullptr;
  const bool out_of_reach = there != nullptr && there != &here &&
                            (there->state() != Agent::State::running ||
                             world_.outages.separate(here.site(), there->site()));
  const bool away = other != nullptr && other != operation.owner && other->state != State::running;
  if (!out_of_reach && !away) return void(waits_.erase(&operation));

  Wait& wait = waits_[&operation];
  const auto keep = [&](std::optional<Instant>& since, bool holds) {
    since = holds ? std::optional{since.value_or(world_.now())} : std::nullopt;
  };
  keep(wait.for_machine, out_of_reach);
  keep(wait.for_rank, away);
  const Instant ridden_out = world_.outages.last_end(here.site(), there->site());
  const Instant since = std::min(wait.for_machine.value_or(Instant::max()),
                                 std::max(wait.for_rank.value_or(Instant::max()), ridden_out));
  // A machine that wakes answers the challenges that have waited for it, which shows that it lives.
  const Instant heard = world_.outages.last_passage(
      here.site(), there->site(), last_waking(here, *there, operation.peer.machine));
  const Duration waited = world_.outages.time_awake(here.site(), std::max(since, heard));
  slowest_error_ = std::max(slowest_error_, waited);
  world_.timeline.require(waited <= deadline, "promise 4: {} has waited {:.2f} s for a lost peer",
                          operation, seconds(waited));
}

/// A zombie's waking counts only for those who have never met its successor.
Instant FailureCheck::last_waking(Agent& here, Agent& there, wire::MachineId machine) {
  if (there.card().original()) return there.woke_at();
  return std::max(there.woke_at(), world_.agent_believed(here, machine).woke_at());
}

void FailureCheck::time_pending() {
  for (const Process& process : world_.processes) {
    if (process.state == State::dead) continue;
    for (const Operation* operation : process.pending | std::views::values) {
      if (names_a_peer(*operation)) time_operation(*operation);
    }
  }
}

void FailureCheck::sweep() {
  time_pending();
  world_.timeline.after(sweep_interval, [this] { sweep(); });
}

void FailureCheck::check_everybody_told_at(Instant when) {
  if (roll_calls_.insert(when).second) world_.timeline.at(when, [this] { check_everybody_told(); });
}

/// Those that have died or are cut off from the job must be lost to everybody in it.
void FailureCheck::check_everybody_told() {
  for (const auto& [one, other] : acquainted_) check_pair_told(*one, *other);
  const auto tell_all = [&](Agent& lost, Instant since, auto concerned,
                            std::optional<wire::Slot> only = {}) {
    if (world_.now() - since < deadline) return;
    for (Site site = 0; site < world_.sites(); ++site) {
      if (concerned(site)) check_told(world_.agent(site), lost, since, only);
    }
  };
  const auto everybody = [](Site) { return true; };
  for (Site site = 0; site < world_.sites(); ++site) {
    Agent& agent = world_.agent(site);
    if (agent.state() == Agent::State::exited) continue;
    for (const Outage& outage : world_.outages.all()) {
      if (!outage.lasts() || !outage.far.empty() || !outage.near[site]) continue;
      tell_all(agent, outage.start, [&](Site other) { return !outage.near[other]; });
    }
    for (wire::Slot slot; slot.value < world_.ranks_per_machine; ++slot.value) {
      const Process* process = agent.occupant(slot);
      if (!process || (process->state != State::dead && process->state != State::stopped)) continue;
      tell_all(agent, process->changed_at, everybody, slot);
    }
  }
}

void FailureCheck::check_pair_told(Agent& one, Agent& other) {
  if (world_.superseded(one) || world_.superseded(other) || !one.alive() || !other.alive()) return;
  for (const Outage& cut : world_.outages.all()) {
    if (cut.kind != Outage::Kind::cut || !cut.lasts() || !cut.touches(one.site(), other.site()))
      continue;
    const Instant since = std::max(cut.start, first_posts_[pair_of(one, other)]);
    check_told(one, other, since);
    check_told(other, one, since);
  }
}

void FailureCheck::check_told(Agent& listener, Agent& lost, Instant since,
                              std::optional<wire::Slot> only) {
  if (listener.state() != Agent::State::running || listener.card().job != lost.card().job) return;
  if (hears_zombie(listener, lost.card().machine)) return;
  since = std::max({since, listener.started_at(), world_.outages.last_long_pause(listener.site())});
  if (world_.deals_with_zombie(listener, lost.card().machine))
    since = std::max(since, world_.outages.last_change(listener.site(), lost.site()));
  if (only) since = std::max(since, world_.outages.last_end(listener.site(), lost.site()));
  if (world_.now() - since < deadline) return;
  const Duration left = deadline - world_.outages.time_awake(listener.site(), since);
  if (left > 0s) return check_everybody_told_at(world_.now() + left);
  for (wire::Slot slot; slot.value < world_.ranks_per_machine; ++slot.value) {
    if (only.value_or(slot) != slot) continue;
    const wire::PeerId peer{lost.card().machine, slot};
    for (Process* process : listener.processes()) {
      if (!process->present() || process->id() == peer) continue;
      const auto standing = process->standings.find(peer);
      const bool told =
          standing != process->standings.end() && standing->second.state == Standing::State::lost;
      world_.timeline.require(
          told ||
              any_occupant(*process, peer, [](const Process& other) { return !other.receiving; }),
          "promise 4: {} has not been told in 5 s that {} is lost", *process, peer);
    }
  }
}

void FailureCheck::check_reunited() {
  for (Process& process : world_.processes) {
    if (!process.present() || world_.superseded(process.agent())) continue;
    for (const auto& [peer, standing] : process.standings) {
      if (standing.state != Standing::State::lost) continue;
      Agent& there = world_.agent_named(process.agent(), peer.machine);
      const Process* other = there.occupant(peer.slot);
      world_.timeline.require(other == nullptr || !other->present() || world_.superseded(there) ||
                                  world_.stranded(process.agent(), there),
                              "promise 4: {} was never told that {} is back", process, peer);
    }
  }
}

/// A zombie that runs and can be reached is not lost to those who never met its successor.
bool FailureCheck::hears_zombie(Agent& listener, wire::MachineId machine) {
  if (!world_.deals_with_zombie(listener, machine)) return false;
  const Agent& zombie = world_.agent_believed(listener, machine);
  return zombie.state() == Agent::State::running &&
         !world_.outages.separate(listener.site(), zombie.site());
}

/// It may have had its message before the loss, and only be waiting for the bytes.
void FailureCheck::check_wildcard(const Operation& receive) {
  const auto entry = doomed_.extract(&receive);
  if (!entry) return;
  const Moment doom = entry.mapped();
  const bool obeyed = receive.report->matched != 0
                          ? world_.history[receive.report->value].posted.step < doom.step
                          : world_.now() - doom.time <= deadline;
  world_.timeline.require(obeyed, "promise 4: {} ignored the loss of a member", receive);
}

bool FailureCheck::is_explained(const Operation& operation) {
  Process& process = *operation.owner;
  const Cause cause = operation.report->cause;
  const wire::PeerId peer = operation.report->peer;
  const auto peer_was = [&](auto holds) { return any_occupant(process, peer, holds); };
  const Operation* message =
      operation.report->matched != 0 ? &world_.history[operation.report->value] : nullptr;
  if (operation.kind == Kind::resolve) {
    const Process& named = world_.processes[operation.operand];
    return cause == Cause::none || !named.present() || world_.superseded(named.agent()) ||
           world_.superseded(process.agent()) ||
           process.agent().engine().directory()[peer.machine].card != named.agent().card();
  }
  if (operation.kind == Kind::leave) {
    return cause == Cause::none || (cause == Cause::peer_unreachable &&
                                    is_justified(process, {.cause = cause, .peer = peer}));
  }
  if (is_loss(cause)) {
    const Standing& standing = process.standings[peer];
    const Step since = (operation.claim ? *operation.claim : operation).posted.step;
    // A process that is leaving gets no more reports, and none is made of a peer that has left.
    const bool departed = peer_was([](const Process& other) { return !other.receiving; });
    return !process.present() || standing.state != Standing::State::good ||
           standing.resumed_between(since, operation.completed.step) ||
           (departed && is_justified(process, {.cause = cause, .peer = peer}));
  }
  switch (cause) {
    case Cause::none:
    case Cause::truncated: return true;
    case Cause::bad_key:
    case Cause::out_of_bounds:
    case Cause::access_denied: return operation.kind == Kind::access;
    case Cause::no_message: return !operation.waits;
    case Cause::closed: return !process.receiving;
    case Cause::pin_limit: return operation.kind == Kind::expose;
    case Cause::envelope_limit:
      return !operation.waits && world_.history.size() > world_.settings.envelope_limit / 2;
    case Cause::peer_left: return peer_was([](const Process& other) { return !other.receiving; });
    case Cause::cancelled:
      return operation.cancelled || peer_was([&](const Process& other) {
               return gave_up_on(other, process, operation.posted.step);
             });
    case Cause::message_withdrawn:
      return message != nullptr && (message->done() || message->cancelled || message->unmapped ||
                                    !message->owner->present());
    case Cause::bad_buffer:
      return operation.unmapped || (operation.kind == Kind::send && met_bad_buffer(operation));
    default: return false;
  }
}

/// Whether a receive with a bad buffer has taken the message. Its process may have died untold.
bool FailureCheck::met_bad_buffer(const Operation& send) {
  return std::ranges::any_of(world_.history, [&](const Operation& receive) {
    if (receive.kind != Kind::receive || !receive.unmapped) return false;
    if (receive.done()) return receive.report->matched != 0 && receive.report->value == send.number;
    return receive.owner->state == State::dead && receive.owner->id().slot == send.peer.slot &&
           receive.owner->incarnation() == send.report->incarnation;
  });
}

bool FailureCheck::gave_up_on(const Process& process, const Process& peer, Step since) {
  return std::ranges::any_of(process.standings, [&](const auto& entry) {
    return entry.second.gave_up > since && world_.names(process, entry.first, peer);
  });
}

bool FailureCheck::is_justified(Process& process, const wire::PeerReport& report) {
  Agent& here = process.agent();
  Agent& there = world_.agent_named(here, report.peer.machine);
  const auto was_stopped = [&](const Process& other) {
    return other.longest_stop > harmless_stop ||
           (other.state == State::stopped && world_.now() - other.changed_at > harmless_stop);
  };
  const bool replaced = !there.card().original() || world_.superseded(there);
  // An endpoint that is not a rank ends with its agent, unless it is the successor's own.
  const Process* occupant = there.occupant(report.peer.slot);
  const bool knows_occupant =
      occupant != nullptr && process.standings[report.peer].known == occupant->incarnation();
  switch (report.cause) {
    case Cause::agent_lost: return process.survivor();
    case Cause::self_stopped: return was_stopped(process);
    case Cause::peer_stopped: return any_occupant(process, report.peer, was_stopped);
    case Cause::peer_died:
      return replaced || any_occupant(process, report.peer, [](const Process& other) {
               return other.state == State::dead;
             });
    case Cause::peer_unreachable:
      return world_.superseded(here) || world_.superseded(there) ||
             (replaced && !here.is_rank(report.peer) && !knows_occupant) ||
             world_.outages.justify_loss(here.site(), there.site(), world_.now() - deadline) ||
             world_.stranded(here, there);
    default: return false;
  }
}

}  // namespace orrery::sim

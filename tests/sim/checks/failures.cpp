#include "sim/checks/failures.hpp"

#include <ranges>

#include "base/error_deadline.hpp"
#include "sim/checks/open_bugs.hpp"

namespace orrery::sim {
namespace {

using Kind = Operation::Kind;
using State = Process::State;

constexpr TimeLimit sweep_interval = in_proportion(250ms);
/// A job age that is behind by more than this has come from a clock that stood still.
constexpr Duration harmless_lag = 100ms;
/// Two machines that are in touch for this long have had each other's news.
constexpr Duration time_for_news = least_gap;

bool names_a_peer(const Operation& operation) {
  return operation.kind <= Kind::access && !operation.wildcard();
}

bool is_loss(Cause cause) {
  return cause >= Cause::peer_died && cause <= Cause::agent_lost;
}

/// Such a transfer may wait behind any stuck copy. If it does end with an error, it is judged
/// again.
bool may_get_bytes(const Operation& operation) {
  const bool fetches =
      operation.kind == Kind::receive || operation.kind == Kind::receive_claimed ||
      (operation.kind == Kind::access && operation.access_mode == wire::AccessMode::read);
  return fetches &&
         (!operation.done() || operation.succeeded() || operation.ended_with(Cause::truncated));
}

bool has_begun_to_leave(const Process& process) {
  return process.leave_operation != nullptr;
}

/// Whether the receive could have matched the message, for all that their ranks know.
bool could_take(World& world, const Operation& receive, const Operation& send) {
  if (receive.kind == Kind::receive_claimed) return receive.claim->report->value == send.number;
  return receive.kind == Kind::receive && receive.receive_mode == wire::ReceiveMode::take &&
         receive.owner->incarnation() == send.report->incarnation && receive.accepts_tag_of(send) &&
         (receive.wildcard() || world.names(*receive.owner, receive.peer, *send.owner));
}

/// Whether it is a rank's first process, for which an agent that is gone has taken messages.
bool joined_after_replacement(const World& world, Process& process) {
  Agent& agent = process.agent();
  const wire::Slot slot = process.id().slot;
  const auto slot_of = [](const Process* other) { return other->id().slot; };
  return agent.agent_id().replacements > 0 && agent.is_rank(process.id()) &&
         *std::ranges::find(agent.processes(), slot, slot_of) == &process &&
         world.last_tenant_before(agent, slot) == nullptr;
}

/// Whether the process had yet to acknowledge the loss of its last agent when the report was made.
bool still_mourns_agent(const World& world, Process& process) {
  if (!process.survivor() && !joined_after_replacement(world, process)) return false;
  const std::vector<Moment>& acknowledged = process.standings[process.id()].loss_acknowledgements;
  return acknowledged.empty() ||
         (process.late_report_made && process.late_report_made->step < acknowledged.front().step);
}

/// A receive that is posted amid news starts after that, but before a later acknowledgement counts.
/// True if it has failed for the loss of its last agent just as that was acknowledged.
bool precedes_end_of_mourning(const World& world, const Operation& operation) {
  Process& process = *operation.owner;
  if (operation.kind != Kind::receive || !operation.ended_with(Cause::agent_lost)) return false;
  if (!process.survivor() && !joined_after_replacement(world, process)) return false;
  const std::vector<Moment>& acknowledged = process.standings[process.id()].loss_acknowledgements;
  return !acknowledged.empty() && operation.posted.step < acknowledged.front().step &&
         operation.completed.time == acknowledged.front().time;
}

std::pair<std::size_t, std::size_t> pair_of(const Agent& one, const Agent& other) {
  return {one.agent_id().incarnation.value, other.agent_id().incarnation.value};
}

}  // namespace

FailureCheck::FailureCheck(World& world) : world_(world) {
  world_.after_fault = [this] {
    world_.timeline.after(0s, [this] { time_pending(); });
    check_everybody_told_at(world_.now());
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
  Agent& there = world_.agent_named(here, operation.peer);
  const Process* other = there.occupant(operation.peer.slot);
  if (other == nullptr || !other->present() || !process.receiving) return;
  if (first_posts_.emplace(pair_of(here, there), world_.now()).second) {
    acquainted_.emplace_back(&here, &there);
    world_.timeline.after(deadline, [this, &here, &there] { check_pair_told(here, there); });
  }
}

void FailureCheck::completed(Operation& operation) {
  if (operation.wildcard()) check_wildcard(operation);
  if (operation.kind == Kind::resolve && operation.succeeded()) {
    addresses_[{&operation.owner->agent(), operation.report->peer}].push_back(
        &world_.processes[operation.operand].agent());
  }
  if (waits_.contains(&operation)) time_operation(operation);
  waits_.erase(&operation);
  world_.timeline.require(is_explained(operation), "promise 4: {} failed with {} for no reason",
                          operation, operation.report->cause);
}

void FailureCheck::announced(Process& process, const wire::PeerReport& report) {
  if (report.change != PeerChange::lost) {
    // Returns come in crowds, so they share a roll call, which then finds each one's own deadline.
    const Instant due = world_.now() + deadline;
    return check_everybody_told_at(due - due.time_since_epoch() % sweep_interval.get());
  }
  world_.timeline.require(is_justified(process, report), "promise 4: {} was falsely told of {}: {}",
                          process, report.peer, report.cause);
  world_.timeline.require(
      report.cause != Cause::agent_lost || lost_with_agent_.emplace(&process, report.peer).second,
      "promise 4: {} was told twice that {} went with its agent", process, report.peer);
  for (const Operation* operation : process.pending | std::views::values) {
    if (operation->wildcard() && process.is_member(report.peer, operation->context)) {
      doomed_.emplace(operation, world_.moment());
    }
  }
}

/// Until it has met a successor, an agent addresses the predecessor, be that dead or a zombie. But
/// a name that was given for an address under a later start stands for that start's endpoint.
Agent& FailureCheck::addressee(Agent& here, wire::PeerId peer) {
  Agent& latest = world_.agent_named(here, peer.machine);
  Agent* there =
      latest.agent_id().original() ? &latest : &world_.agent_believed(here, peer.machine);
  if (const auto named = addresses_.find({&here, peer}); named != addresses_.end()) {
    for (Agent* start : named->second) {
      if (start->agent_id().succeeds(there->agent_id())) there = start;
    }
  }
  return *there;
}

void FailureCheck::time_operation(const Operation& operation) {
  Agent& here = operation.owner->agent();
  if (!here.alive()) return void(waits_.erase(&operation));
  const auto [entry, first] = waits_.try_emplace(&operation);
  Wait& wait = entry->second;
  if (first) wait.there = &addressee(here, operation.peer);
  update(wait, operation);
  if (!wait.for_machine && !wait.for_rank) return void(waits_.erase(entry));

  const Instant due = operation.owner->reads_by(due_for(wait, operation));
  if (due == Instant::max()) return;
  slowest_error_ = std::max<Duration>(slowest_error_, deadline - (due - world_.now()));
  if (world_.now() <= due) return;
  // A holdup may keep a rank's reports at the agent.
  const Instant behind_holdups = operation.owner->hears_by(
      due_for(wait, operation), may_get_bytes(operation) ? all_memory : operation.buffer);
  blame_late_error(world_, operation, world_.now(), due, behind_holdups);
}

void FailureCheck::update(Wait& wait, const Operation& operation) {
  const Agent& here = operation.owner->agent();
  const Agent& there = *wait.there;
  // An operation that has waited for its paused agent may be younger than the fault, or older.
  const auto since = [&](Instant fault) { return std::max(fault, operation.called_at); };

  const bool down = there.state() != Agent::State::running;
  const bool cut_off = world_.outages.separate(here.site(), there.site());
  const Instant cut_at = since(world_.outages.cut_since(here.site(), there.site()));
  // A machine that wakes behind a one-way cut is heard, which ends the silence of its pause.
  const bool heard = !down && !there.pauses().empty() &&
                     there.pauses().back().end == world_.now() &&
                     world_.outages.passes(there.site(), here.site());
  if (&there == &here || (!down && !cut_off) || heard) wait.for_machine.reset();
  if (&there != &here && !wait.for_machine && (down || cut_off))
    wait.for_machine = down ? std::min(cut_at, since(there.halted_at())) : cut_at;

  if (wait.rank_died) return;
  const Process* other = there.occupant(operation.peer.slot);
  if (other == nullptr || other == operation.owner || other->state == State::running) {
    wait.for_rank.reset();
  } else if (!wait.for_rank) {
    wait.for_rank = since(other->halted_at);
  }
  wait.rank_died =
      wait.for_rank && other->state == State::dead && other->leave_operation == nullptr;
}

Instant FailureCheck::due_for(const Wait& wait, const Operation& operation) {
  const Agent& here = operation.owner->agent();
  const Instant due =
      wait.for_machine ? error_due(world_, here, *wait.for_machine) : Instant::max();
  if (!wait.for_rank) return due;
  // The contract sets no deadline for the news of a clean leave. It is given 5 s of calm.
  const Instant calm = world_.outages.last_change(here.site(), wait.there->site());
  const Instant since =
      leaver_of(wait, operation) ? std::max(*wait.for_rank, calm) : *wait.for_rank;
  return std::min(due, error_due(world_, here, since, wait.there));
}

/// Null unless the operation waits for the news of a leave.
const Process* FailureCheck::leaver_of(const Wait& wait, const Operation& operation) {
  if (!wait.for_rank || wait.rank_died) return nullptr;
  const Process* other = wait.there->occupant(operation.peer.slot);
  return other->leave_operation != nullptr ? other : nullptr;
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

void FailureCheck::check_everybody_told() {
  for (const auto& [one, other] : acquainted_) check_pair_told(*one, *other);
  for (Agent& agent : world_.agents) {
    if (agent.state() != Agent::State::exited) check_job_told_of(agent);
  }
}

/// Those that have died, stopped or are cut off from the job must be lost to everybody in it.
void FailureCheck::check_job_told_of(Agent& lost) {
  const auto tell_all = [&](Instant since, auto concerned, const Process* only = nullptr) {
    if (world_.now() - since < deadline) return;
    for (Agent& listener : world_.agents) {
      if (concerned(listener)) check_told(listener, lost, since, only);
    }
  };
  const auto everybody = [](const Agent&) { return true; };
  if (lost.state() != Agent::State::running) tell_all(lost.halted_at(), everybody);
  for (const Outage& cut : world_.outages.all()) {
    if (cut.kind != Outage::Kind::cut || !cut.lasts() || !cut.far.empty() || !cut.near[lost.site()])
      continue;
    tell_all(cut.start, [&](const Agent& listener) { return !cut.near[listener.site()]; });
  }
  for (const Process* process : lost.processes()) {
    if (process->halted() && lost.is_rank(process->id()))
      tell_all(process->halted_at, everybody, process);
  }
}

void FailureCheck::check_pair_told(Agent& one, Agent& other) {
  if (!one.alive() || !other.alive()) return;
  for (const Outage& cut : world_.outages.all()) {
    if (cut.kind != Outage::Kind::cut || !cut.lasts() || !cut.touches(one.site(), other.site()))
      continue;
    const Instant since = std::max(cut.start, first_posts_[pair_of(one, other)]);
    check_told(one, other, since);
    check_told(other, one, since);
  }
}

/// This stands for a wildcard that each of the listener's processes posts as early as it can.
void FailureCheck::check_told(Agent& listener, Agent& lost, Instant since, const Process* only) {
  if (listener.state() != Agent::State::running || listener.agent_id().job != lost.agent_id().job)
    return;
  if (&addressee(listener, {lost.agent_id().machine, wire::no_slot}) != &lost) return;
  const bool succeeded = only != nullptr && lost.occupant(only->id().slot) != only;
  for (wire::Slot slot; slot.value < world_.ranks_per_machine; ++slot.value) {
    if (only != nullptr && only->id().slot != slot) continue;
    const wire::PeerId peer{lost.agent_id().machine, slot};
    const Process* occupant = only != nullptr ? only : lost.occupant(slot);
    if (occupant != nullptr && has_begun_to_leave(*occupant)) continue;
    for (Process* process : listener.processes()) {
      if (!process->present() || process->id() == peer) continue;
      const Standing& standing = process->standings[peer];
      if (standing.state == Standing::State::lost) continue;
      if (succeeded && std::max(standing.returned_at, process->attached_at) >= since) continue;
      // A peer that was reported lost and then back has failed that wildcard. The next is timed.
      const Instant posted = std::max({since, process->attached_at, standing.returned_at});
      const Instant due =
          process->reads_by(error_due(world_, listener, posted, only != nullptr ? &lost : nullptr));
      if (due == Instant::max()) continue;
      if (due > world_.now()) {
        check_everybody_told_at(due);
        continue;
      }
      if (!knows_only_of_leave(*process, peer, occupant))
        blame_untold(*process, peer, occupant, due);
    }
  }
}

/// Nobody tells a zombie anything.
Instant FailureCheck::in_touch_until(const Agent& listener, Instant until) const {
  for (const Agent& other : world_.agents) {
    if (other.site() == listener.site() && other.started_at() > listener.started_at())
      return std::min(until, other.started_at());
  }
  return until;
}

/// Whether, for all that can have reached the process, the slot is that of a rank that has left.
bool FailureCheck::knows_only_of_leave(Process& process, wire::PeerId peer,
                                       const Process* successor) {
  const Standing& standing = process.standings[peer];
  return any_occupant(process, peer, [&](const Process& leaver) {
    if (leaver.leave_operation == nullptr) return false;
    if (successor == nullptr) return true;
    const bool is_last_heard_of = leaver.leave_operation->called_at >= standing.returned_at ||
                                  standing.returned_as == leaver.incarnation();
    return is_last_heard_of && is_restart_hidden(process.agent(), leaver, *successor);
  });
}

bool FailureCheck::is_restart_hidden(const Agent& listener, const Process& leaver,
                                     const Process& successor) const {
  const Instant news_at = std::min(leaver.failed_at, successor.attached_at);
  return !world_.outages.had_calm(listener.site(), leaver.agent().site(), news_at,
                                  in_touch_until(listener, world_.now()), time_for_news);
}

/// Of leavers that come in one roster, the application is told only of the first. This is whether
/// its agent has heard of a later one, and can't have heard of that one's restart.
bool FailureCheck::has_missed_restart_of_later_leaver(Process& process, wire::PeerId peer,
                                                      const Process& successor) {
  const auto& members = process.agent().engine().directory()[peer.machine].members;
  if (peer.slot.value >= members.size()) return false;
  const core::Member& member = members[peer.slot];
  if (member.state != wire::MemberState::left || member.successor_due) return false;
  return any_occupant(process, peer, [&](const Process& leaver) {
    return leaver.failed_after_leaving && member.last_leaver == leaver.incarnation() &&
           is_restart_hidden(process.agent(), leaver, successor);
  });
}

void FailureCheck::blame_untold(Process& process, wire::PeerId peer, const Process* occupant,
                                Instant due) {
  const std::string how =
      fmt::format("promise 4: {} has not been told in 5 s that {} is lost", process, peer);
  if (occupant != nullptr && has_missed_restart_of_later_leaver(process, peer, *occupant))
    return world_.timeline.show_open_bug(hidden_successor, how);
  const Instant behind_holdup = process.hears_by(due);
  world_.timeline.require(behind_holdup > world_.now(), "{}", how);
  if (behind_holdup <= world_.now()) return;
  world_.timeline.show_open_bug(late_errors_in_holdups, how);
  check_everybody_told_at(behind_holdup);
}

Duration FailureCheck::check_reunited(bool after_first_contacts) {
  Duration time_owed{};
  for (Process& process : world_.processes) {
    if (!process.present() || world_.superseded(process.agent())) continue;
    for (const auto& [peer, standing] : process.standings) {
      Agent& there = world_.agent_named(process.agent(), peer);
      const Process* other = there.occupant(peer.slot);
      if (other == nullptr || !other->present() || world_.superseded(there)) continue;
      const bool lost = standing.state == Standing::State::lost;
      if (lost && after_first_contacts && world_.now() - standing.lost_at < time_for_news) {
        time_owed = std::max(time_owed, standing.lost_at + time_for_news - world_.now());
        continue;
      }
      world_.timeline.require(!lost, "promise 4: {} was never told that {} is back", process, peer);
      // A machine of another job is owed news of restarts only once something has been posted
      // between the two.
      const Agent& here = process.agent();
      if (here.agent_id().job != there.agent_id().job &&
          !first_posts_.contains(pair_of(here, there)) &&
          !first_posts_.contains(pair_of(there, here)))
        continue;
      // The successor of a leaver comes without a loss, so the standing may be good all along.
      const auto last_named =
          standing.state == Standing::State::returned ? standing.returned_as : standing.known;
      world_.timeline.require(last_named.value_or(other->incarnation()) == other->incarnation(),
                              "promise 4: {} was never told that {} has a successor", process,
                              peer);
    }
  }
  return time_owed;
}

/// It may have had its message before the loss, and only be waiting for the bytes.
void FailureCheck::check_wildcard(const Operation& receive) {
  const auto entry = doomed_.extract(&receive);
  if (!entry) return;
  const Moment doom = entry.mapped();
  const Instant due = receive.owner->reads_by(error_due(world_, receive.owner->agent(), doom.time));
  if (receive.report->matched != 0) {
    world_.timeline.require(world_.history[receive.report->value].posted.step < doom.step,
                            "promise 4: {} ignored the loss of a member", receive);
  } else if (world_.now() > due) {
    blame_late_error(world_, receive, world_.now(), due,
                     receive.owner->hears_by(due, receive.buffer));
  }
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
           process.agent().engine().directory()[peer.machine].agent_id.succeeds(
               named.agent().agent_id());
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
           (peer_was(has_begun_to_leave) && precedes_end_of_mourning(world_, operation)) ||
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
      return (operation.kind == Kind::send ? operation.abandoned || operation.recalled
                                           : operation.cancelled) ||
             peer_was([&](const Process& other) {
               return gave_up_on(other, process, operation.posted.step);
             }) ||
             (operation.kind == Kind::send && met_bad_buffer(operation));
    case Cause::message_withdrawn:
      return message != nullptr && (message->outcome || message->cancelled || message->unmapped ||
                                    !message->owner->present());
    case Cause::bad_buffer: return operation.unmapped;
    case Cause::bad_argument: return operation.claim != nullptr && comes_second(operation);
    default: return false;
  }
}

/// Whether a receive with a bad buffer has taken the message. If that one has yet to be told, as
/// its process is held up or has died, it explains this send alone, and must later name its
/// message.
bool FailureCheck::met_bad_buffer(const Operation& send) {
  const auto is_untold = [&](const Operation& receive) {
    return receive.unmapped && receive.posted.step != 0 && !receive.outcome &&
           (receive.owner->state == State::dead ||
            receive.owner->was_held_up(world_.now(), world_.now())) &&
           could_take(world_, receive, send);
  };
  if (has_spoilt(send)) return true;
  spoilt_sends_.push_back(&send);
  return std::ranges::any_of(world_.history, is_untold);
}

/// Whether a receive has failed for its bad buffer, and named this message.
bool FailureCheck::has_spoilt(const Operation& send) const {
  return std::ranges::any_of(world_.history, [&](const Operation& receive) {
    return receive.unmapped && receive.outcome && receive.outcome->cause == Cause::bad_buffer &&
           receive.outcome->matched != 0 && receive.outcome->value == send.number;
  });
}

void FailureCheck::conclude(bool /*drained*/) {
  std::set<const Operation*> used;
  for (const Operation* send : spoilt_sends_) {
    const auto explains_it = [&](const Operation& receive) {
      return receive.unmapped && receive.posted.step != 0 && !receive.outcome &&
             could_take(world_, receive, *send) && used.insert(&receive).second;
    };
    world_.timeline.require(has_spoilt(*send) || std::ranges::any_of(world_.history, explains_it),
                            "promise 4: {} was cancelled, though no bad buffer took it", *send);
  }
}

/// Whether an earlier receive has had the message of this one's claim, or is still fetching it.
bool FailureCheck::comes_second(const Operation& receive) {
  return std::ranges::any_of(world_.history, [&](const Operation& earlier) {
    return earlier.claim == receive.claim && earlier.posted.step != 0 &&
           earlier.posted.step < receive.posted.step &&
           (!earlier.done() || (earlier.report->matched != 0 && !is_loss(earlier.report->cause)));
  });
}

bool FailureCheck::gave_up_on(const Process& process, const Process& peer, Step since) {
  return std::ranges::any_of(process.standings, [&](const auto& entry) {
    return entry.second.gave_up > since && world_.names(process, entry.first, peer);
  });
}

/// Where stopped clocks hide the order of two starts, the contract lets a fresh ping settle
/// it. So a zombie may ask to rejoin, which it never gets to do, only if its own idea of the job's
/// age was behind, and its successor has failed a ping, by a silence of its own that isn't
/// harmless.
void FailureCheck::rejoining(Agent& agent) {
  // The operator's help must not hide a start that is doubted for no reason.
  world_.timeline.require(
      !agent.engine().is_doubted() ||
          std::ranges::any_of(world_.agents, &Agent::clock_has_stood_still),
      "promise 4: the start at site {} is doubted, though no clock has stood still", agent.site());
  if (!world_.superseded(agent)) return;
  const Agent& successor = world_.agent(agent.site());
  const auto silences_it = [&](const Outage& outage) {
    return outage.end > successor.started_at() &&
           (outage.kind == Outage::Kind::cut || outage.near[successor.site()]);
  };
  const auto has_missed_it = [&](Site other) {
    return other != agent.site() && world_.agent(other).agent_id().job == agent.agent_id().job &&
           had_long_silence(other, agent.site(), world_.now() - deadline, silences_it);
  };
  const bool began_behind =
      agent.table().age + harmless_lag < agent.started_at().time_since_epoch();
  world_.timeline.require(
      (agent.clock_has_stood_still() || began_behind) &&
          std::ranges::any_of(std::views::iota(Site{0}, world_.sites()), has_missed_it),
      "promise 1: a zombie at site {} claims its successor's seat", agent.site());
}

/// Whether the two have had more of a silence than they must ride out, that ended after `since`.
bool FailureCheck::had_long_silence(Site one, Site other, Instant since,
                                    const std::function<bool(const Outage&)>& counts) const {
  Instant start{-1h};
  Instant end{-1h};
  for (const Outage& outage : world_.outages.all()) {
    if (outage.kind == Outage::Kind::reset || !outage.touches(one, other)) continue;
    if (!outage.excuses_errors || (counts && !counts(outage))) continue;
    if (is_a_lull(one, other, end, outage.start)) start = outage.start;
    if (outage.kind == Outage::Kind::crash) start = Instant{-1h};
    end = std::max(end, std::min(outage.end, world_.now()));
    if (end - start > harmless_silence && end >= since) return true;
  }
  return false;
}

/// Whether a gap keeps the outages around it from counting as one. A dropped datagram is a cut of
/// no length, which splits a gap of under 2 s in two.
bool FailureCheck::is_a_lull(Site one, Site other, Instant start, Instant end) const {
  if (end - start >= harmless_silence) return true;
  for (Instant from = start; from + least_gap <= end; from += 1ms) {
    if (!world_.network.dropped_a_datagram(one, other, from, from + least_gap)) return true;
  }
  return false;
}

/// A rank doesn't run while its machine is paused, so a pause that adjoins a stop is part of it.
/// One that was seen to end before the rank attached never is.
bool FailureCheck::was_stopped_for_long(const Process& process) {
  std::vector stops = process.stops;
  if (process.state == State::stopped) stops.emplace_back(process.changed_at, world_.now());
  return std::ranges::any_of(stops, [&](std::pair<Instant, Instant> stop) {
    const auto join = [&](const Agent::Pause& pause) {
      if (pause.start >= stop.second + least_gap || pause.end <= stop.first - least_gap) return;
      stop = {std::min(stop.first, pause.start),
              std::max(stop.second, std::min(pause.end, world_.now()))};
    };
    for (const Agent::Pause& pause : process.agent().pauses()) {
      if (!pause.clock_runs || pause.end > process.attached_at) join(pause);
    }
    return stop.second - stop.first > harmless_silence;
  });
}

/// A survivor is as silent as a stopped rank until it attaches to the replacement agent. That is a
/// reason for as long as it lasts, and then until the listener has had 5 s to hear of it.
bool FailureCheck::was_lately_absent(const Agent& listener, const Agent& agent, wire::Slot slot,
                                     Instant told_at) {
  const Process* survivor = world_.last_tenant_before(agent, slot);
  if (survivor == nullptr || !survivor->outlived_agent) return false;
  const auto back = std::ranges::find(agent.processes(), slot,
                                      [](const Process* process) { return process->id().slot; });
  const Instant end =
      back != agent.processes().end() ? (*back)->attached_at : std::min(agent.ended_at(), told_at);
  return end - agent.started_at() > harmless_silence &&
         !world_.outages.had_calm(listener.site(), agent.site(), end,
                                  in_touch_until(listener, told_at), deadline);
}

bool FailureCheck::is_justified(Process& process, const wire::PeerReport& report) {
  Agent& here = process.agent();
  Agent& there = world_.agent_named(here, report.peer.machine);
  const auto was_stopped = [&](const Process& other) { return was_stopped_for_long(other); };
  const bool replaced = !there.agent_id().original() || world_.superseded(there);
  // An endpoint that is not a rank ends with its agent, unless it is the successor's own.
  const Process* occupant = there.occupant(report.peer.slot);
  const bool knows_occupant =
      occupant != nullptr && process.standings[report.peer].known == occupant->incarnation();
  const Instant made_at = process.late_report_made ? process.late_report_made->time : world_.now();
  const auto was_absent = [&](const Agent& agent) {
    return agent.site() == there.site() &&
           was_lately_absent(here, agent, report.peer.slot, made_at);
  };
  switch (report.cause) {
    case Cause::agent_lost:
      // All such news comes as it attaches, but for that of a leaver's messages.
      return still_mourns_agent(world_, process) &&
             (process.is_attaching() || any_occupant(process, report.peer, has_begun_to_leave));
    case Cause::self_stopped:
      return was_stopped(process) ||
             (process.survivor() && was_lately_absent(here, here, process.id().slot, made_at));
    case Cause::peer_stopped:
      return any_occupant(process, report.peer, was_stopped) ||
             std::ranges::any_of(world_.agents, was_absent);
    case Cause::peer_died:
      return replaced || any_occupant(process, report.peer, [](const Process& other) {
               return other.state == State::dead;
             });
    case Cause::peer_unreachable:
      return world_.superseded(here) || world_.superseded(there) ||
             (replaced && !here.is_rank(report.peer) && !knows_occupant) ||
             had_long_silence(here.site(), there.site(), made_at - deadline);
    default: return false;
  }
}

}  // namespace orrery::sim

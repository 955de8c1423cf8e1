#include "core/membership/incarnation_order.hpp"

namespace orrery::core {
namespace {

/// Several tries fit into a lease, so that a few lost datagrams cause no loss of a machine.
constexpr TimeLimit advertising_interval = at_most(250ms);

/// Ties a refusal to the start that it was meant for, since the next may have the same address.
std::uint32_t refusal_mark(const wire::AgentId& refused) {
  return static_cast<std::uint32_t>(refused.incarnation.value);
}

/// A refusal's `overdue` if its sender has lost the successor, but is a zombie itself. A live
/// successor would not answer it either.
constexpr std::uint16_t lost_to_a_zombie = 2;

std::optional<bool> is_successor_lost(const wire::Notice& refusal) {
  if (refusal.overdue == lost_to_a_zombie) return std::nullopt;
  return refusal.overdue != 0;
}

}  // namespace

bool IncarnationOrder::settle_identity(Machine& machine, const wire::Heartbeat& heartbeat) {
  const bool for_us = heartbeat.wanted == directory_.self().agent_id.incarnation;
  if (heartbeat.sender == machine.agent_id) {
    if (!for_us && heartbeat.stamp != 0) heartbeat_writer_.ping(machine);
    if (for_us && directory_.in_job(machine.id)) bounds_.note(heartbeat);
    return for_us;
  }
  const bool wants_answer = heartbeat.stamp != 0 || heartbeat.wanted == wire::anybody;
  if (!heartbeat.sender.succeeds(machine.agent_id) ||
      bounds_.may_precede(heartbeat, machine.agent_id)) {
    if (wants_answer)
      turn_away(heartbeat.sender, machine.agent_id,
                machine.link.state == LinkState::lost && machine.lease.ignored());
    return false;
  }
  const auto pinged_at = for_us ? heartbeat_writer_.ping_time(heartbeat.pong) : std::nullopt;
  if (pinged_at && environment_.now - *pinged_at < Lease::suspicion_age) {
    const wire::AgentId predecessor = machine.agent_id;
    links_.replace(machine, heartbeat.sender);
    if (directory_.in_job(machine.id)) bounds_.note(heartbeat);
    // It may be a zombie that will never ping this agent again, and the only one to know
    // others.
    if (predecessor.address != heartbeat.sender.address)
      turn_away(predecessor, machine.agent_id, false);
    if (machine.neighbour) brief(machine);
    return true;
  }
  if (wants_answer) ping_claimant(heartbeat.sender, heartbeat.stamp);
  return false;
}

void IncarnationOrder::ping_claimant(const wire::AgentId& claimant, std::uint64_t pong) {
  heartbeat_writer_.send(claimant.address, {.sender = directory_.self().agent_id,
                                            .wanted = claimant.incarnation,
                                            .stamp = heartbeat_writer_.stamp(),
                                            .pong = pong,
                                            .job_age = heartbeat_writer_.job_age()});
}

void IncarnationOrder::look_for_successor(const wire::Heartbeat& heartbeat, ByteView notices) {
  dispute_.compare_clocks(heartbeat);
  const wire::AgentId& own = directory_.self().agent_id;
  while (const auto notice = take<wire::Notice>(notices)) {
    const wire::AgentId& agent_id = notice->subject;
    if (agent_id.job != own.job || agent_id.machine != own.machine) continue;
    if (agent_id.succeeds(successor_.value_or(own))) {
      successor_ = agent_id;
      dispute_.note_rival(agent_id);
    }
    const bool turned_away = heartbeat.wanted == Incarnation{};
    if (turned_away && agent_id.seated_at < own.seated_at && notice->version == refusal_mark(own))
      doubted_ = true;
    if (turned_away && agent_id == successor_)
      dispute_.note_refusal(heartbeat.sender, is_successor_lost(*notice));
  }
}

void IncarnationOrder::tick() {
  if (!successor_) return;
  dispute_.tick();
  if (!dispute_.open()) point_to_successor();
}

/// Those who still deal with this agent may have no other way to learn where its successor is.
void IncarnationOrder::point_to_successor() {
  if (environment_.now - pointed_at_ < timing::news_interval) return;
  pointed_at_ = environment_.now;
  for (const Machine* machine : directory_.met()) {
    if (directory_.is_self(*machine) || !machine->lease.fresh(environment_.now)) continue;
    heartbeat_writer_.tell(machine->id, {.kind = wire::NoticeKind::look, .subject = *successor_});
  }
}

void IncarnationOrder::search_for_moved_machines() {
  if (!directory_.self().agent_id.rejoined() ||
      environment_.now - advertised_at_ < advertising_interval)
    return;
  advertised_at_ = environment_.now;
  heartbeat_writer_.advertise();
}

/// Its table may lack machines that have moved, as theirs may lack it. Waiting for either to miss
/// the other would take a lease, and by then nobody who knows both may be left.
void IncarnationOrder::brief(const Machine& newcomer) {
  for (const Machine* machine : directory_.met()) {
    const bool rejoined = directory_.in_job(machine->id) && machine->agent_id.rejoined();
    if (!rejoined || machine == &newcomer || directory_.is_self(*machine)) continue;
    heartbeat_writer_.tell(newcomer.id,
                           {.kind = wire::NoticeKind::look, .subject = machine->agent_id});
  }
}

/// A zombie can't tell a successor from a cut, unless it is told.
void IncarnationOrder::turn_away(const wire::AgentId& zombie, const wire::AgentId& successor,
                                 bool successor_lost) {
  wire::Notice notice{.kind = wire::NoticeKind::look,
                      .overdue = successor_lost,
                      .version = refusal_mark(zombie),
                      .subject = successor};
  if (successor_lost && this->successor()) notice.overdue = lost_to_a_zombie;
  heartbeat_writer_.send(
      zombie.address,
      {.sender = directory_.self().agent_id, .job_age = heartbeat_writer_.job_age()}, {&notice, 1});
}

}  // namespace orrery::core

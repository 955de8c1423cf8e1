#include "core/membership/liveness_gossip.hpp"

namespace orrery::core {
namespace {

/// Gossip goes on for this long after any agent last needed it.
constexpr TimeLimit gossip_duration = at_most(4s);
/// A machine whose entry is this old gets a lease, which is then due for renewal.
constexpr TimeLimit old_entry_age = timing::travel_allowance + Lease::renewal_interval;
/// Gossip goes on beside the floods for this long.
constexpr TimeLimit overlap = at_most(1500ms);
/// After gossip begins, the table gets this long to fill before its gaps are pinged.
constexpr TimeLimit time_to_fill = at_most(700ms);

static_assert(is_shorter(old_entry_age, overlap),
              "a machine that fails before the floods resume gets a lease");

constexpr TimeLimit pull_interval = tick_interval / 2;
/// A tick that is late makes up for no more than this.
constexpr Duration::rep most_pulls_in_a_tick = 6;
/// Partners are drawn by lot, so an agent is seldom asked more often than this in a tick.
constexpr std::size_t answers_in_a_tick = 4;
constexpr std::size_t burst_of_answers = 12;

/// Rounds up, so that an entry never grows younger on its way.
std::uint8_t encode_age(Duration age) {
  const Duration::rep units = (age + wire::liveness_unit - 1ns) / wire::liveness_unit;
  return static_cast<std::uint8_t>(std::clamp<Duration::rep>(units, 0, wire::unknown_liveness));
}

}  // namespace

LivenessGossip::LivenessGossip(const DetectorPart& common)
    : DetectorPart(common),
      answered_at_(directory_.is_large_job() ? directory_.job_size() : 0, -1h),
      answers_(burst_of_answers),
      lots_(static_cast<std::uint32_t>(directory_.self().agent_id.incarnation.value)) {}

void LivenessGossip::start(Instant since) {
  Duration& until = heartbeat_writer_.tidings.gossip_until;
  until = std::max<Duration>(until, heartbeat_writer_.job_age() + gossip_duration);
  const bool was_on = is_on_;
  turn_on();
  // An agent that was gossiping already has missed nothing that its entries don't show.
  if (!was_on) leased_since_ = std::min(leased_since_, since);
}

/// The floods that gossip replaces would have started a lease of at least this length.
void LivenessGossip::turn_on() {
  if (std::exchange(is_on_, true)) return;
  leased_since_ = environment_.now - (lease_duration - timing::hurried_lease);
  pulled_at_ = environment_.now - tick_interval;
  for (const Machine* neighbour : neighbours_) heartbeat_writer_.inform(*neighbour);
}

bool LivenessGossip::replaces_floods() const {
  return is_on_ && heartbeat_writer_.job_age() + overlap < heartbeat_writer_.tidings.gossip_until;
}

bool LivenessGossip::receive(const wire::Heartbeat& heartbeat, ByteView rest) {
  // A zombie must find itself alone, and must not keep the job gossiping for that.
  const wire::AgentId& sender = heartbeat.sender;
  if (sender.machine.value >= answered_at_.size() ||
      directory_.agent_id_of(sender.machine).succeeds(sender))
    return heartbeat.gossip != wire::GossipKind::none;
  const Duration job_age = heartbeat_writer_.job_age();
  if (heartbeat.gossip_until > job_age) {
    Duration& until = heartbeat_writer_.tidings.gossip_until;
    until = std::max(until, std::min<Duration>(heartbeat.gossip_until, job_age + gossip_duration));
    turn_on();
  }
  if (heartbeat.gossip == wire::GossipKind::request) answer(heartbeat);
  if (heartbeat.gossip == wire::GossipKind::table) merge(heartbeat, rest);
  return heartbeat.gossip != wire::GossipKind::none;
}

void LivenessGossip::answer(const wire::Heartbeat& request) {
  if (!answers_.take()) return;
  const Duration job_age = heartbeat_writer_.job_age();
  if (vouches_for_self()) enter(directory_.self().id, job_age, heartbeat_writer_.rank_silence());
  wire::Heartbeat part{.sender = directory_.self().agent_id,
                       .wanted = request.sender.incarnation,
                       .pong = request.stamp,
                       .job_age = job_age,
                       .gossip = wire::GossipKind::table};
  std::array<std::uint8_t, wire::liveness_per_heartbeat> ages;
  for (std::span rest{answered_at_}; !rest.empty(); ++part.part) {
    const std::size_t count = std::min(rest.size(), ages.size());
    std::ranges::transform(rest.first(count), ages.begin(),
                           [&](Duration answered_at) { return encode_age(job_age - answered_at); });
    heartbeat_writer_.send_with(request.sender.address, part,
                                std::as_bytes(std::span{ages}.first(count)));
    rest = rest.subspan(count);
  }
}

void LivenessGossip::merge(const wire::Heartbeat& part, ByteView ages) {
  const auto pinged_at = heartbeat_writer_.ping_time(part.pong);
  const std::size_t first = part.part * wire::liveness_per_heartbeat;
  if (part.wanted != directory_.self().agent_id.incarnation || !pinged_at || part.job_age < 0ns ||
      first + ages.size() > answered_at_.size()) {
    return;
  }
  // The path is known to have been open when the request left, and no later.
  const Duration asked_at = heartbeat_writer_.job_age() - (environment_.now - *pinged_at);
  for (std::size_t index = 0; index < ages.size(); ++index) {
    const auto age = std::to_integer<std::uint8_t>(ages[index]);
    if (age == wire::unknown_liveness) continue;
    Duration& entry = answered_at_[first + index];
    entry = std::max(entry, std::min<Duration>(part.job_age - age * wire::liveness_unit, asked_at));
  }
}

/// An entry says that the agent and the ranks are those that the job began with, and all well.
/// Whoever needs to know more than that must ask the machine itself.
bool LivenessGossip::note_pong(const Machine& machine, const wire::Heartbeat& pong,
                               Instant pinged_at) {
  if (machine.id.value >= answered_at_.size() || !machine.agent_id.original() ||
      pong.roster_changed != 0 || !machine.failures.entries().empty()) {
    return false;
  }
  const Duration asked_at = heartbeat_writer_.job_age() - (environment_.now - pinged_at);
  enter(machine.id, std::min(std::max(pong.job_age, 0ns), asked_at),
        pong.silence_ms * wire::age_unit);
  return true;
}

bool LivenessGossip::vouches_for_self() const {
  const HeartbeatWriter::Tidings& tidings = heartbeat_writer_.tidings;
  return !answered_at_.empty() && directory_.self().agent_id.original() &&
         !tidings.roster_changed && tidings.failures.empty();
}

void LivenessGossip::enter(wire::MachineId id, Duration job_age, Duration rank_silence) {
  Duration& entry = answered_at_[id.value];
  entry =
      std::max(entry, job_age - std::max<Duration>(rank_silence - timing::notable_silence, 0ns));
}

Instant LivenessGossip::lease_start(wire::MachineId id) const {
  return environment_.now - (heartbeat_writer_.job_age() - answered_at_[id.value]) +
         timing::travel_allowance;
}

void LivenessGossip::renew(Machine& machine) const {
  if (machine.id.value < answered_at_.size() && machine.accepts_hearsay())
    machine.lease.confirm_by_hearsay(environment_.now, lease_start(machine.id));
}

bool LivenessGossip::vouches_for(const Machine& machine) const {
  return machine.id.value < answered_at_.size() && machine.agent_id.original() &&
         environment_.now < lease_start(machine.id) + lease_duration;
}

bool LivenessGossip::has_recent_entry(wire::MachineId id) const {
  return heartbeat_writer_.job_age() - answered_at_[id.value] < old_entry_age;
}

bool LivenessGossip::tick() {
  answers_.refill(answers_in_a_tick, burst_of_answers);
  if (!is_on_) return false;
  is_on_ = heartbeat_writer_.job_age() < heartbeat_writer_.tidings.gossip_until;
  lease_the_unheard(!is_on_);
  if (is_on_) pull();
  return !is_on_;
}

void LivenessGossip::lease_the_unheard(bool is_last_tick) {
  const Instant now = environment_.now;
  const bool has_filled =
      is_last_tick || now - leased_since_ >= Lease::suspicion_age + time_to_fill;
  const auto lease = [&](Machine& machine) {
    if (!machine.lease.held() && machine.link.is_unused())
      machine.lease.start(now, std::max(lease_start(machine.id), leased_since_));
  };
  partners_.clear();
  for (wire::MachineId id; id.value < answered_at_.size(); ++id.value) {
    if (id == directory_.self().id) continue;
    if (has_recent_entry(id)) {
      partners_.push_back(id);
    } else if (has_filled) {
      lease(directory_[id]);
    }
  }
  // No table will bring an entry for these, so waiting for one would only use up their leases.
  for (Machine* machine : directory_.met()) {
    if (machine->link.idleness.is_idle() && !machine->accepts_hearsay()) lease(*machine);
  }
}

/// A network may hold the first packets between two machines for seconds, so neighbours come first.
wire::MachineId LivenessGossip::choose_partner() {
  constexpr std::size_t one_stranger_in = 4;
  const Machine& neighbour = *neighbours_[lots_() % neighbours_.size()];
  if (lots_() % one_stranger_in != 0 && neighbour.lease.fresh(environment_.now))
    return neighbour.id;
  // An agent that has heard of nobody, as after a cut, may as well try anybody.
  return partners_.empty() ? directory_.after_self(1 + lots_() % (directory_.job_size() - 1))
                           : partners_[lots_() % partners_.size()];
}

void LivenessGossip::pull() {
  const Duration::rep due = (environment_.now - pulled_at_) / pull_interval;
  pulled_at_ += due * pull_interval;
  for (auto count = std::min(due, most_pulls_in_a_tick); count > 0; --count) {
    const wire::AgentId& partner = directory_.agent_id_of(choose_partner());
    heartbeat_writer_.send(partner.address, {.sender = directory_.self().agent_id,
                                             .wanted = partner.incarnation,
                                             .stamp = heartbeat_writer_.stamp(),
                                             .job_age = heartbeat_writer_.job_age(),
                                             .gossip = wire::GossipKind::request});
  }
}

}  // namespace orrery::core

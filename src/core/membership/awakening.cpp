#include "core/membership/awakening.hpp"

#include <ranges>

#include "wire/job_table.hpp"

namespace orrery::core {
namespace {

/// Each may cost a few descriptors for a moment. Neighbours come first, and all of them fit.
constexpr std::size_t most_witnesses = 32;
constexpr TimeLimit asking_interval = at_most(30ms);
/// Further datagrams are dropped, as a full socket would drop them.
constexpr std::size_t most_held = 4096;

}  // namespace

std::unique_ptr<Awakening> Awakening::begin(const DetectorPart& common, Instant now) {
  if (now - common.environment_.host_now() < timing::shortest_suspension) return nullptr;
  std::unique_ptr<Awakening> awakening(new Awakening(common, now));
  return awakening->witnesses_.empty() ? nullptr : std::move(awakening);
}

Awakening::Awakening(const DetectorPart& common, Instant now)
    : DetectorPart(common),
      paused_at_(environment_.host_now()),
      woke_at_(now),
      stamp_(wire::leaseless_stamp | (heartbeat_writer_.stamp() + (now - paused_at_).count())),
      next_asking_(now) {
  for (Machine* machine : directory_.met()) {
    // One that has never answered has no clock to go by. One that was silent before the pause for
    // longer than is harmless has not been suspended along with this one.
    const bool was_in_touch =
        machine->lease.held() && machine->link.state != LinkState::lost &&
        machine->clock.is_known() &&
        machine->lease.age(environment_.now) <= timing::renewal_interval + timing::harmless_silence;
    if (was_in_touch && (machine->neighbour || machine->link.is_in_use()))
      witnesses_.push_back({machine});
  }
  // Siblings have been paused with this engine whatever the others did, so they are a last resort.
  const auto is_sibling = [&](const Witness& witness) { return directory_.is_sibling(witness.machine->id); };
  if (!std::ranges::all_of(witnesses_, is_sibling)) std::erase_if(witnesses_, is_sibling);
  std::ranges::stable_partition(witnesses_,
                                [](const Witness& witness) { return witness.machine->neighbour; });
  witnesses_.resize(std::min(witnesses_.size(), most_witnesses));
}

void Awakening::receive(ByteView datagram) {
  ByteView rest = datagram;
  const auto heartbeat = take<wire::Heartbeat>(rest);
  if (!heartbeat) return;
  const wire::AgentId& sender = heartbeat->sender;
  const bool is_of_job =
      sender.job == directory_.self().agent_id.job && directory_.in_job(sender.machine);
  Machine* machine = is_of_job ? &directory_[sender.machine] : directory_.stranger_with(sender);
  const bool is_known =
      machine != nullptr && machine->agent_id == sender && !directory_.is_self(*machine);
  if (is_known && machine->clock.is_known()) {
    others_ran_ =
        std::max(others_ran_, machine->clock.lead(environment_.now, heartbeat->uptime_ms));
  }
  // Nothing tells for how long a start has run that this machine doesn't know, or has lost.
  if (is_of_job && !directory_.is_self(*machine) &&
      (!is_known || machine->link.state == LinkState::lost)) {
    others_ran_ = wire::job_age_limit;
  }
  if (!is_known && heartbeat->pong == stamp_) others_ran_ = wire::job_age_limit;

  if (is_known && heartbeat->pong == stamp_) {
    const auto witness = std::ranges::find(witnesses_, machine, &Witness::machine);
    if (witness != witnesses_.end()) witness->sign = Sign::agent;
    return;
  }
  if (is_known && (heartbeat->stamp & wire::leaseless_stamp) != 0) {
    // Any other ping has to wait, as its pong would vouch for ranks that have not been looked at.
    wire::Heartbeat pong = heartbeat_writer_.heartbeat_for(*machine);
    pong.pong = heartbeat->stamp;
    heartbeat_writer_.send_with(sender.address, pong, {});
  }
  if (held_.size() < most_held) held_.emplace_back(datagram.begin(), datagram.end());
}

std::vector<wire::NetworkAddress> Awakening::ask(Instant now) {
  std::vector<wire::NetworkAddress> hosts;
  if (now < next_asking_) return hosts;
  next_asking_ = now + asking_interval;
  if (!first_asked_at_) first_asked_at_ = now;
  for (const auto& [machine, sign] : witnesses_) {
    if (sign == Sign::agent) continue;
    wire::Heartbeat ping = heartbeat_writer_.heartbeat_for(*machine);
    ping.stamp = stamp_;
    heartbeat_writer_.send(machine->agent_id.address, ping);
    if (sign == Sign::none) hosts.push_back(machine->agent_id.address);
  }
  return hosts;
}

void Awakening::note_host(const wire::NetworkAddress& address) {
  for (auto& [machine, sign] : witnesses_) {
    if (machine->agent_id.address == address) sign = std::max(sign, Sign::host);
  }
}

bool Awakening::is_settled(Instant now) const {
  return suspension(woke_at_) < timing::shortest_suspension ||
         std::ranges::count(witnesses_, Sign::agent, &Witness::sign) == std::ssize(witnesses_) ||
         (first_asked_at_ && now - *first_asked_at_ >= timing::time_to_ask_after_waking);
}

Duration Awakening::end(Instant now) {
  // A machine has one vote, however many of its engines have been asked.
  std::map<wire::MachineId, int> votes;
  for (const auto& [machine, sign] : witnesses_)
    votes[directory_.engines().machine_of(machine->id)] |= sign != Sign::none ? 1 : 0;
  const auto missing = std::ranges::count(votes | std::views::values, 0);
  if (suspension(woke_at_) < timing::shortest_suspension || 2 * missing > std::ssize(votes)) {
    environment_.clock.note_inputs_held_until(now + environment_.clock.skipped());
    return {};
  }
  // A machine that has crashed or been cut off meanwhile is no more forgiven than after a pause.
  for (const auto& [machine, sign] : witnesses_) {
    if (sign == Sign::none) machine->lease.backdate(suspension(now));
  }
  return suspension(now);
}

}  // namespace orrery::core

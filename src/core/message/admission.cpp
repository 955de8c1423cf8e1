#include "core/message/admission.hpp"

namespace orrery::core {
namespace {

/// An eighth of the cap is split into at least this many reserves. The rest is first come.
constexpr std::uint64_t fewest_reserves = 8;
/// A resume frame may bring a window of this many, and reading those that don't fit is wasted.
constexpr std::uint64_t envelopes_per_resume = 2048;

std::uint64_t reserve_count(Directory& directory) {
  return std::max<std::uint64_t>(fewest_reserves, directory.ranks_on(directory.self().id));
}

void count_all_as_late(Endpoint& endpoint, wire::MachineId machine) {
  const auto hold = endpoint.held.find(machine);
  if (hold != endpoint.held.end()) hold->second.first_late_serial = 0;
}

}  // namespace

Admission::Admission(Environment& environment, Directory& directory, Links& links,
                     Endpoints& endpoints, Searcher& searcher)
    : environment_(environment),
      directory_(directory),
      links_(links),
      endpoints_(endpoints),
      searcher_(searcher),
      reserve_(std::max<std::uint64_t>(
          1, environment.settings.envelope_limit / 8 / reserve_count(directory))) {}

bool Admission::may_take(Endpoint& endpoint, const Machine& machine, const PostedReceive& receive,
                         bool overtakes) {
  if (Searcher::covers(endpoint, machine.id, receive)) return true;
  if (overtakes) return false;
  const auto hold = endpoint.held.find(machine.id);
  return hold == endpoint.held.end() ||
         endpoint.searches.serial_of(receive.request) < hold->second.first_late_serial;
}

void Admission::send_back(Endpoint& endpoint, Machine& machine, bool overtakes) {
  Backpressure& hold =
      endpoint.held.try_emplace(machine.id, Backpressure{endpoint.searches.next_serial()})
          .first->second;
  if (overtakes) hold.first_late_serial = 0;
  pronounce(machine, wire::Nack::held);
  searcher_.begin(endpoint, machine);
}

void Admission::keep(Endpoint& endpoint, Machine& machine, Envelope& envelope, bool synchronous,
                     ByteView payload) {
  count(endpoint);
  environment_.tracer.reached(wire::Milestone::arrived, endpoint.id, {.peer = envelope.source},
                              envelope.proposal, envelope.sequence);
  if (envelope.at_sender) return;
  if (!synchronous && endpoint.payloads.fits(payload.size())) {
    envelope.payload = endpoint.payloads.store(payload);
    return;
  }
  envelope.at_sender = true;
  // Only a release sends the resume frame that ends a refusal, and with so much free none may come.
  const bool declines = !synchronous && !endpoint.payloads.half_free();
  pronounce(machine, declines ? wire::Nack::declined : wire::Nack::deferred);
  if (declines) endpoint.declined.insert(machine.id);
  if (!synchronous) ++environment_.statistics.declined_messages;
}

void Admission::count(Endpoint& endpoint) {
  if (!has_room(endpoint)) {
    ++endpoint.claims_past_cap;
    return;
  }
  if (endpoint.envelopes++ < reserve_) ++in_reserves_of_its_kind(endpoint);
  ++environment_.statistics.waiting_envelopes;
}

void Admission::uncount(Endpoint& endpoint) {
  if (endpoint.claims_past_cap > 0) {
    --endpoint.claims_past_cap;
    return;
  }
  if (--endpoint.envelopes < reserve_) --in_reserves_of_its_kind(endpoint);
  --environment_.statistics.waiting_envelopes;
}

std::uint64_t& Admission::in_reserves_of_its_kind(const Endpoint& endpoint) {
  return directory_.is_rank(endpoint.id) ? in_ranks_reserves_ : in_other_reserves_;
}

void Admission::defer(Machine& machine, Envelope& envelope) {
  envelope.at_sender = true;
  pronounce(machine, wire::Nack::deferred);
}

void Admission::release(Endpoint& endpoint, const Envelope& envelope) {
  uncount(endpoint);
  endpoint.payloads.take(envelope.payload, {});

  if (!endpoint.declined.empty() && endpoint.payloads.half_free()) {
    for (const wire::MachineId machine : std::exchange(endpoint.declined, {}))
      send(endpoint, machine, wire::Resume::payloads);
  }
  if (!endpoint.held.empty() && has_ample_room(endpoint)) invite_envelopes(endpoint);
}

void Admission::drop(Endpoint& endpoint, const Envelope& envelope, Cause cause,
                     std::uint64_t value) {
  release(endpoint, envelope);
  // A sender that has left waits for nothing. Its agent may have a successor by now, to which the
  // sequence number would name another operation.
  if (!envelope.at_sender || sender_has_left(envelope)) return;
  links_.reply(directory_[envelope.source.machine],
               wire::FinishFrame{
                   .cause = as_seen_by_peer(cause), .sequence = envelope.sequence, .value = value});
}

void Admission::orphan(Envelope& envelope) {
  envelope.orphan(directory_.find(envelope.source)->incarnation);
}

void Admission::invite_envelopes(Endpoint& endpoint) {
  for (auto& [machine, hold] : endpoint.held) invite(endpoint, machine, hold);
}

void Admission::invite(const Endpoint& endpoint, wire::MachineId machine, Backpressure& hold) {
  if (!std::exchange(hold.invited, true)) send(endpoint, machine, wire::Resume::envelopes);
}

void Admission::offer_room(Endpoint& endpoint) {
  if (has_ample_room(endpoint)) return invite_envelopes(endpoint);
  std::uint64_t room = room_for(endpoint);
  for (std::size_t left = endpoint.held.size(); left > 0 && room > 0; --left) {
    auto next = endpoint.held.upper_bound(endpoint.last_offered);
    if (next == endpoint.held.end()) next = endpoint.held.begin();
    auto& [machine, hold] = *next;
    endpoint.last_offered = machine;
    if (!hold.invited) room -= std::min(room, envelopes_per_resume);
    invite(endpoint, machine, hold);
  }
}

void Admission::note_resumption(Endpoint& endpoint, wire::PeerId source) {
  count_all_as_late(endpoint, source.machine);
  searcher_.stop_shunning(endpoint, source);
}

void Admission::search_again(Endpoint& endpoint, wire::MachineId machine) {
  count_all_as_late(endpoint, machine);
  searcher_.look_again(endpoint, machine);
}

void Admission::suspend_search(Endpoint& endpoint, wire::MachineId machine) {
  count_all_as_late(endpoint, machine);
  if (Search* search = endpoint.searches.find(machine)) search->distrust();
}

void Admission::send(const Endpoint& endpoint, wire::MachineId machine, wire::Resume resume) {
  links_.reply(directory_[machine],
               wire::ResumeFrame{.resume = resume, .target = endpoint.id.slot});
}

std::uint64_t Admission::room_for(const Endpoint& endpoint) const {
  const std::uint64_t limit = environment_.settings.envelope_limit;
  const std::uint64_t total = environment_.statistics.waiting_envelopes;
  const std::uint64_t reserves =
      std::min<std::uint64_t>(endpoints_.seats().size(), 2 * reserve_count(directory_));
  const std::uint64_t taken = total - in_ranks_reserves_ - in_other_reserves_ + reserves * reserve_;
  const std::uint64_t shared = limit - std::min(limit, taken);
  const std::uint64_t own = reserve_ - std::min(reserve_, endpoint.envelopes);
  // An endpoint that came after the shared part was full has had nothing set aside for it.
  const std::uint64_t owed_to_ranks =
      directory_.is_rank(endpoint.id)
          ? 0
          : directory_.ranks_on(endpoint.id.machine) * reserve_ - in_ranks_reserves_;
  return std::min(shared + own, limit - std::min(limit, total + owed_to_ranks));
}

/// A NACK is always on the frame just read.
void Admission::pronounce(Machine& machine, wire::Nack nack) {
  links_.reply(machine, wire::NackFrame{.nack = nack, .sequence = {machine.link.received}});
}

}  // namespace orrery::core

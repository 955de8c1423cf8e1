#include "core/protocol/pair_broker.hpp"

#include <bit>

#include "wire/pair.hpp"

namespace orrery::core {
namespace {

constexpr std::uint32_t growth_factor = 4;
/// First rings are sized as if a machine had at least this many endpoints.
constexpr std::uint64_t fewest_endpoints = 7;

}  // namespace

void PairBroker::connect(Endpoint& sender, const wire::PairCommand& command) {
  wire::PairReport answer{.sends = 1, .peer = {sender.id.machine, command.receiver}};
  if (Endpoint* receiver = receiver_for(sender, command.receiver)) {
    RingGrant& ring = receiver->rings[sender.id.slot];
    std::uint32_t& capacity = ring.capacity;
    const std::uint32_t earlier_capacity = capacity;
    if ((capacity == 0 || command.larger != 0) && !grow(*receiver, capacity))
      ring.stunted = capacity != 0;
    const wire::PairReport grant{.may_grow = !ring.stunted && capacity < wire::largest_pair_ring,
                                 .capacity = capacity,
                                 .offer_limit = longest_offer()};
    wire::PairReport to_receiver = grant;
    to_receiver.peer = sender.id;
    to_receiver.incarnation = incarnation_of(sender);
    wire::PairReport to_sender = grant;
    to_sender.sends = 1;
    to_sender.peer = receiver->id;
    to_sender.incarnation = incarnation_of(*receiver);

    const bool granted = capacity > earlier_capacity || (capacity != 0 && try_to_replace(ring));
    const PairHandOver handed =
        granted ? environment_.host.share_pair(*sender.session, *receiver->session, capacity)
                : PairHandOver::to_neither;
    if (handed != PairHandOver::to_neither) endpoints_.report(*receiver, to_receiver);
    if (handed == PairHandOver::to_both) answer = to_sender;
  }
  endpoints_.report(sender, answer);
}

Endpoint* PairBroker::receiver_for(Endpoint& sender, wire::Slot slot) {
  // A trace pairs a send with its receive by their place in the agent's stream. A protocol that
  // the user has set is also the agent's to carry out.
  if (environment_.tracer.recording() || environment_.settings.protocol != Protocol::automatic)
    return nullptr;
  Endpoint* receiver = endpoints_.in(slot);
  const bool usable = receiver != nullptr && receiver != &sender && receiver->session &&
                      receiver->receiving &&
                      endpoints_.obstacle(sender, receiver->id) == Cause::none &&
                      endpoints_.obstacle(*receiver, sender.id) == Cause::none;
  return usable ? receiver : nullptr;
}

/// The first rings take up to half of a rank's share, which leaves the rest to its busiest pairs.
bool PairBroker::grow(Endpoint& receiver, std::uint32_t& capacity) {
  const std::uint64_t senders =
      std::max<std::uint64_t>(endpoints_.seats().size() - 1, fewest_endpoints);
  const std::uint64_t first = std::bit_floor(admission_.fair_share_for_rings() / 2 / senders);
  const auto larger = static_cast<std::uint32_t>(
      std::clamp<std::uint64_t>(capacity == 0 ? first : growth_factor * capacity,
                                wire::smallest_pair_ring, wire::largest_pair_ring));
  if (larger == capacity || !admission_.reserve_for_rings(receiver, larger - capacity))
    return false;
  capacity = larger;
  return true;
}

bool PairBroker::try_to_replace(RingGrant& ring) const {
  if (environment_.now < ring.replaceable_from) return false;
  ring.replaceable_from = environment_.now + replacement_interval;
  return true;
}

/// The kernel pins a slice while a rank copies it. All ranks together stay far within the budget.
std::uint32_t PairBroker::longest_offer() const {
  const Settings& settings = environment_.settings;
  const bool affordable = settings.pinned_bytes / 4 / endpoints_.seats().size() >= offer_limit;
  return settings.cross_memory && affordable ? offer_limit : 0;
}

}  // namespace orrery::core

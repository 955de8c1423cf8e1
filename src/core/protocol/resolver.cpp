#include "core/protocol/resolver.hpp"

namespace orrery::core {
namespace {

/// It outlasts a harmless outage, and leaves time to report before the deadline.
constexpr Duration patience = 4s;

}  // namespace

void Resolver::resolve(Endpoint& endpoint, const wire::ResolveCommand& command) {
  Machine* machine = machine_at(command.address);
  if (machine == nullptr) return endpoints_.fail(endpoint, command.request, Cause::bad_argument);
  const wire::Card& card = command.address.agent;
  if (!directory_.is_self(*machine) && card.succeeds(machine->card)) {
    if (waiting_.empty()) detector_.challenge_claimant(card);
    return waiting_.push_back({&endpoint, machine, command, environment_.inputs_since()});
  }
  answer(endpoint, *machine, command);
}

void Resolver::tick() {
  std::erase_if(waiting_, [&](const Waiting& waiting) { return settle(waiting); });
  std::set<Incarnation> challenged;
  for (const Waiting& waiting : waiting_) {
    const wire::Card& card = waiting.command.address.agent;
    if (challenged.insert(card.incarnation).second) detector_.challenge_claimant(card);
  }
}

/// Null if the address is impossible.
Machine* Resolver::machine_at(const wire::EndpointAddress& address) {
  const wire::Card& own = directory_.self().card;
  const bool plausible = address.wire_version == wire::version && address.slot != wire::no_slot &&
                         address.agent.address.port != 0 &&
                         (address.agent.incarnation != own.incarnation || address.agent == own);
  Machine* machine = plausible ? directory_.place_of(address.agent) : nullptr;
  const bool unheard_of_here =
      address.agent == own && address.slot.value >= endpoints_.seats().size();
  return unheard_of_here ? nullptr : machine;
}

void Resolver::answer(Endpoint& endpoint, Machine& machine, const wire::ResolveCommand& command) {
  const wire::EndpointAddress& address = command.address;
  const wire::PeerId peer{machine.id, address.slot};
  const bool is_tenant =
      machine.card == address.agent && losses_.presume(machine, address.slot, address.generation);
  // An address is of one incarnation. It may be news here, but must not be history.
  const Member* member = directory_.find(peer);
  const Incarnation named = wire::incarnation_of(address.agent, address.slot, address.generation);
  // Until a new agent's roster comes, the member is its predecessor's, whose numbers are unrelated.
  const bool superseded = machine.card != address.agent ||
                          (member != nullptr && wire::is_later(member->incarnation, named));
  const Cause cause = superseded ? Cause::peer_died : is_tenant ? Cause::none : Cause::try_again;
  endpoints_.complete(
      endpoint, {.cause = cause, .request = command.request, .peer = peer, .incarnation = named});
}

bool Resolver::settle(const Waiting& waiting) {
  const auto& [endpoint, machine, command, since] = waiting;
  const wire::PeerId peer{machine->id, command.address.slot};
  if (!command.address.agent.succeeds(machine->card)) {
    answer(*endpoint, *machine, command);
  } else if (!endpoint->alive || endpoint->leave_request) {
    endpoints_.fail(*endpoint, command.request, Cause::closed, peer);
  } else if (environment_.now - since >= patience) {
    endpoints_.fail(*endpoint, command.request, Cause::peer_unreachable, peer);
  } else {
    return false;
  }
  return true;
}

}  // namespace orrery::core

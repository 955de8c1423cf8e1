#include "core/endpoint/resolver.hpp"

namespace orrery::core {
namespace {

constexpr TimeLimit patience = timing::patience_with_address;
/// After that, a start is still pinged, since one of another job may not know this machine.
constexpr std::size_t ticks_between_late_pings = 1s / tick_interval.usual();

wire::RequestId request_of(const Resolver::Held& held) {
  return std::visit([](const auto& command) { return command.request; }, held.command);
}

/// The link to a start that has just been met gets only what the wait has left of its time.
void count_wait_against(Link& link, Duration waited) {
  if (!link.wanted() || link.is_connected_or_parked()) return;
  link.stall.missed = std::max(link.stall.missed, waited - link.stall.length);
  if (waited >= Lease::suspicion_age) link.stall.note_silence();
}

}  // namespace

void Resolver::resolve(Endpoint& endpoint, const wire::ResolveCommand& command) {
  Machine* machine = machine_at(command.address);
  if (machine == nullptr) return endpoints_.fail(endpoint, command.request, Cause::bad_argument);
  const wire::AgentId& agent_id = command.address.agent;
  peer_failures_.refuse_earlier_seats(endpoint, agent_id);
  if (directory_.is_self(*machine) || !agent_id.succeeds(machine->agent_id))
    return answer(endpoint, *machine, command);
  machine->named_for_good = true;
  if (unmet_.insert_or_assign(agent_id.incarnation, Start{machine, agent_id, environment_.now})
          .second)
    detector_.ping_claimant(agent_id);
  answer_ahead(endpoint, *machine, command);
}

void Resolver::tick() {
  ++ticks_;
  std::erase_if(unmet_, [](const auto& entry) {
    return !entry.second.agent_id.succeeds(entry.second.machine->agent_id);
  });
  for (const auto& [incarnation, start] : unmet_) {
    if (environment_.now - start.named_at < patience || ticks_ % ticks_between_late_pings == 0)
      detector_.ping_claimant(start.agent_id);
  }
  for (auto& [name, foretold] : foretold_) fail_for_departed(foretold);
}

bool Resolver::hold(wire::PeerId peer, wire::RequestId request, const Held& operation) {
  if (!Endpoints::begin(*operation.endpoint, request)) return false;
  operation.endpoint->requests[request.value].place = RequestRecord::Place::held;
  Foretold& foretold = foretold_.at(directory_.name_of(peer));
  if (!foretold.since) foretold.since = environment_.inputs_since();
  foretold.held.push_back(operation);
  return true;
}

std::vector<Resolver::Held> Resolver::settle() {
  const auto is_unmet = [](const Foretold& foretold) {
    return foretold.address.agent.succeeds(foretold.machine->agent_id);
  };
  std::vector<wire::PeerId> ended;
  for (auto& [name, foretold] : foretold_) {
    if (!is_unmet(foretold) || (foretold.since && environment_.now - *foretold.since >= patience)) {
      end_wait(name, foretold);
      ended.push_back(name);
    }
  }
  // The end of a wait may give a slot to another name, so no name is looked up before the last.
  std::vector<Held> released;
  for (const wire::PeerId name : ended) {
    release(name, foretold_.at(name), released);
    if (!is_unmet(foretold_.at(name))) foretold_.erase(name);
  }
  return released;
}

/// Null if the address is impossible.
Machine* Resolver::machine_at(const wire::EndpointAddress& address) {
  const wire::AgentId& own = directory_.self().agent_id;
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
  const bool is_tenant = machine.agent_id == address.agent &&
                         peer_failures_.presume(machine, address.slot, address.generation);
  // An address is of one incarnation. It may be news here, but must not be history.
  const Member* member = directory_.find(peer);
  const Incarnation named = wire::incarnation_of(address.agent, address.slot, address.generation);
  // Until a new agent's roster comes, the member is its predecessor's, whose numbers are unrelated.
  const bool superseded =
      machine.agent_id != address.agent ||
      (member != nullptr && (member->foretold || wire::is_later(member->incarnation, named)));
  const Cause cause = superseded ? Cause::peer_died : is_tenant ? Cause::none : Cause::try_again;
  if (cause == Cause::none) endpoint.unenrolled.insert(machine.id);
  if (cause == Cause::none) endpoints_.note_acquaintance(endpoint, peer);
  const bool may_be_news = cause == Cause::none && !directory_.is_self(machine);
  if (may_be_news && named != member->incarnation) standings_.begin_news(endpoint);
  if (may_be_news) peer_failures_.refuse_predecessors(endpoint, peer, named);
  endpoints_.complete_as_news(
      endpoint, {.cause = cause, .request = command.request, .peer = peer, .incarnation = named});
  if (may_be_news) peer_failures_.lose_predecessor(endpoint, peer, address);
}

/// For an address of a start that has not been met.
void Resolver::answer_ahead(Endpoint& endpoint, Machine& machine,
                            const wire::ResolveCommand& command) {
  const wire::EndpointAddress& address = command.address;
  const auto peer = peer_failures_.make_way_for(machine, address);
  if (!peer) return endpoints_.fail(endpoint, command.request, Cause::try_again);
  const Incarnation named = wire::incarnation_of(address.agent, address.slot, address.generation);
  standings_.begin_news(endpoint);
  peer_failures_.end_accesses_of(endpoint, *peer);
  endpoints_.complete_as_news(endpoint,
                              {.request = command.request, .peer = *peer, .incarnation = named});
  peer_failures_.foretell(*peer, address);
  if (directory_.find(*peer)->foretold) {
    Foretold& foretold =
        foretold_.try_emplace(directory_.name_of(*peer), &machine, address).first->second;
    if (!foretold.since) foretold.since = environment_.inputs_since();
  }
  peer_failures_.accept_none_before(endpoint, *peer, address);
}

void Resolver::end_wait(wire::PeerId name, Foretold& foretold) {
  const std::optional<Instant> since = std::exchange(foretold.since, std::nullopt);
  Machine& machine = *foretold.machine;
  const wire::EndpointAddress& address = foretold.address;
  if (address.agent.succeeds(machine.agent_id)) {
    const wire::PeerId peer = directory_.peer_named(name);
    // An endpoint can post for a name that it was never given.
    for (const Held& held : foretold.held) {
      if (!held.endpoint->peers[peer].later_start)
        held.endpoint->peers.set(peer, &PeerRecord::later_start, address.agent);
    }
    return peer_failures_.miss_foretold(peer);
  }
  const bool met = machine.agent_id == address.agent;
  if (met && since) count_wait_against(machine.link, environment_.now - *since);
  if (met) peer_failures_.begin_tenure(machine, address.slot, address.generation);
  const wire::PeerId peer = directory_.peer_named(name);
  const bool reachable = directory_[peer.machine].link.wanted();
  peer_failures_.end_foretelling(peer, !met        ? Cause::peer_died
                                       : reachable ? Cause::none
                                                   : Cause::peer_unreachable);
}

void Resolver::release(wire::PeerId name, Foretold& foretold, std::vector<Held>& released) {
  fail_for_departed(foretold);
  const wire::PeerId peer = directory_.peer_named(name);
  for (Held& held : std::exchange(foretold.held, {})) {
    const RequestRecord record = std::exchange(held.endpoint->requests[request_of(held).value], {});
    held.abandoned = record.place == RequestRecord::Place::abandoned;
    held.cancelled = record.place == RequestRecord::Place::cancelled;
    --held.endpoint->unfinished;
    std::visit([&](auto& command) { command.peer = peer; }, held.command);
    released.push_back(held);
  }
}

void Resolver::fail_for_departed(Foretold& foretold) {
  std::erase_if(foretold.held, [&](const Held& held) {
    if (held.endpoint->alive && !held.endpoint->leave_request) return false;
    const auto peer = std::visit([](const auto& command) { return command.peer; }, held.command);
    endpoints_.fail(*held.endpoint, request_of(held), Cause::closed, peer);
    return true;
  });
}

}  // namespace orrery::core

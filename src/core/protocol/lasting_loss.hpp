// The libfabric provider never resumes with a member that it has lost. That member may know nothing
// of this, so its agent is told by refusals, which need no call of the provider's.
#pragma once

#include "core/protocol/endpoint.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {

inline bool is_providers_member(const Endpoint& endpoint, wire::PeerId peer) {
  const auto members = endpoint.members.find(wire::fabric_tagged_context);
  return members != endpoint.members.end() && members->second.has(peer, false, endpoint.next_order);
}

/// Whether the peer is back, and the endpoint will never acknowledge that.
inline bool keeps_lost(Endpoint& endpoint, wire::PeerId peer) {
  const Estrangement* estrangement = endpoint.estrangement(peer);
  if (estrangement == nullptr || estrangement->lost_serial == 0) return false;
  return estrangement->returned_serial != 0 && !estrangement->returned_as_stranger &&
         is_providers_member(endpoint, peer);
}

}  // namespace orrery::core

// The libfabric provider never resumes with a member that it has lost. That member may know nothing
// of this, so its agent is told by refusals, which need no call of the provider's.
#pragma once

#include "core/endpoint/endpoint.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {

inline bool is_providers_member(const Endpoint& endpoint, wire::PeerId peer) {
  const auto members = endpoint.members.find(wire::fabric_tagged_context);
  return members != endpoint.members.end() && members->second.has(peer, false, 0);
}

/// The provider doesn't resume with a peer that it has heard from either, and may yet insert it.
inline bool is_known_to_provider(const Endpoint& endpoint, wire::PeerId peer) {
  return is_providers_member(endpoint, peer) ||
         (endpoint.members.contains(wire::fabric_tagged_context) && endpoint.peers[peer].was_heard);
}

/// Whether the peer is back, and the endpoint will never acknowledge that.
inline bool keeps_lost(Endpoint& endpoint, wire::PeerId peer) {
  const Quarantine* quarantine = endpoint.quarantine(peer);
  if (quarantine == nullptr || quarantine->lost_serial == 0) return false;
  return quarantine->returned_serial != 0 && !quarantine->returned_as_stranger &&
         is_known_to_provider(endpoint, peer);
}

}  // namespace orrery::core

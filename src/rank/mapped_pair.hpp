// The library's core::PairLink: real shared memory, an eventfd, and process_vm_readv.
#pragma once

#include "core/local/pair_link.hpp"
#include "rank/incoming_rings.hpp"

namespace orrery::rank {

/// Takes the descriptors that the agent has sent on `socket` ahead of the report. Null if this
/// process is out of descriptors or memory. `incoming` must outlive the link.
std::unique_ptr<core::PairLink> map_pair(const Descriptor& socket, const wire::PairReport& report,
                                         IncomingRings& incoming);

}  // namespace orrery::rank

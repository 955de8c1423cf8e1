// Where the members of a group are, in terms on which all of them agree.
#pragma once

#include <span>
#include <vector>

#include "rank/session/members.hpp"
#include "wire/job_table.hpp"

namespace orrery::rank {

/// It names no incarnation, so it is the same before and after a restart.
struct Whereabouts {
  std::uint64_t job = 0;
  wire::PeerId place;  ///< In that job.
  // These tell apart the further endpoints that have that place one after another.
  std::uint16_t tenure = 0;
  Duration seated_at{};
};

Whereabouts whereabouts_of(const wire::EndpointAddress& address);
/// `job` is this endpoint's.
Whereabouts whereabouts_of(const Members& members, std::uint64_t job, Rank rank);

/// Each member's machine, numbered from 0 in the order in which they first appear.
std::vector<int> machines_of(std::span<const Whereabouts> members, const wire::JobTable& own_job);
std::uint64_t fingerprint_of(std::span<const Whereabouts> members);

}  // namespace orrery::rank

// Whom an endpoint passes a farewell on to, if it is in no collective that would do so.
//
// In a large group, a member that fails tells only a few others. Those may be computing, while one
// beyond them waits for a partner that has not entered either.
#pragma once

#include <span>
#include <vector>

#include "rank/session/members.hpp"
#include "wire/farewell.hpp"

namespace orrery::rank {

/// Whether this endpoint is a member, among too many for each to tell all.
bool needs_relays(const Members& members);

/// `groups` are those of the closed context, and `job` is this endpoint's. A farewell says only
/// that a large one has failed. That is taken to be the smallest that has the witness, so that the
/// others go on, or else any.
std::vector<wire::PeerId> next_to_hear(std::span<const Members* const> groups, std::uint64_t job,
                                       wire::Digest witness);

}  // namespace orrery::rank

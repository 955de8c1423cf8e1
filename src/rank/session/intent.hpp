#pragma once

#include "rank/session/members.hpp"
#include "wire/contexts.hpp"

namespace orrery::rank {

/// What the library remembers of a command. `peer` is a rank of `members`, or `any_source`.
/// Without `members`, the command names its peer itself.
struct Intent {
  Operation operation{};
  Members* members = nullptr;
  Rank peer = no_rank;
  bool claims = false;
  bool buffered = false;  ///< A buffer-only send, which has a copy of its own.
  bool urgent = false;    ///< It may have one of the numbers that are kept back.
  /// A step that needs no acknowledgement if it goes straight into a socket. See `has_left`.
  bool may_go_on_alone = false;
  /// A step whose pages have just been touched, so that a socket may take it without a copy.
  bool is_resident = false;
  /// For a step of a collective, its group's. It is refused if a loss has broken that,
  /// unless its peer has been sound since `group_made_at`, which is a stamp of the `PeerLog`.
  const wire::Fingerprint* fingerprint = nullptr;
  std::uint64_t group_made_at = 0;
};

}  // namespace orrery::rank

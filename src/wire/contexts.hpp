// Contexts that Orrery uses itself, and that its tools therefore know how to name.
#pragma once

#include "orrery/types.hpp"

namespace orrery::wire {

/// Contexts from here up are the library's: each group's collectives have one.
inline constexpr std::uint32_t private_contexts = std::uint32_t{1} << 31;

/// The same at every member of a group, and different for other members or another order of them.
/// A collective's tag is that above the round.
using Fingerprint = Strong<struct FingerprintKind, std::uint64_t>;
inline constexpr int round_bits = 8;

/// MPI's messages have these. A tag there is the communicator's number above MPI's own tag.
inline constexpr std::uint32_t first_mpi_context = 0x7e000000;
inline constexpr std::uint32_t mpi_context_count = 0x1000000;
inline constexpr int mpi_communicator_shift = 32;

/// Only there can a send be cancelled, as MPI demands.
constexpr bool is_of_mpi(Context context) {
  return context.value - first_mpi_context < mpi_context_count;
}

/// Where the libfabric provider puts its clients' messages.
inline constexpr Context fabric_tagged_context{0x7fab0001};
inline constexpr Context fabric_untagged_context{0x7fab0002};
/// Where it and MPI keep a receive posted for ever, which is nothing that a program waits for.
inline constexpr Context fabric_notice_context{0x7fab0003};

/// A long wait at one of MPI's windows shows as a probe there, for a tag that no message has.
enum class WindowWait : std::uint8_t { fence, post, complete, lock };
constexpr Tag tag_of(WindowWait wait) {
  return {(std::uint64_t{1} << 63) + static_cast<std::uint64_t>(wait)};
}

}  // namespace orrery::wire

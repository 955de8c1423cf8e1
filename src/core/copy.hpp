// The copies to and from a rank's memory that the engine asks its host to make.
#pragma once

#include <vector>

#include "core/atomic.hpp"
#include "core/host.hpp"

namespace orrery::core {

struct Copy {
  enum class Kind : std::uint8_t { read, write, update };
  /// An update is `busy` if another thread has one in flight on a word that may be the same memory.
  /// It has touched nothing then, and the engine asks for it again later. The host may also say so
  /// of all but the first in a batch of remote reads, to put them off.
  enum class Outcome : std::uint8_t { failed, done, busy };

  Kind kind{};
  Outcome outcome{};          ///< The host sets it.
  std::uint64_t address = 0;  ///< In the rank.
  ByteSpan bytes;  ///< The agent's own memory, which a read fills and a write takes. Never empty.
  Atomic atomic;   ///< An update has this instead of `bytes`.
  std::uint64_t found = 0;  ///< The host sets it for an update, as `Atomic::apply` does.
};

/// A few copies for one rank. The host may make them on any thread, while another runs the engine.
struct CopyBatch {
  /// A system call costs about as much as five small copies in it. No copy of a batch can be
  /// cancelled or passed, so a longer one would gain little and risk more.
  static constexpr std::size_t usual_size = 16;
  /// A batch of remote reads that goes to another core comes back only a round later. So it has to
  /// hold all that a round brings for a popular rank.
  static constexpr std::size_t largest_size = 256;

  /// Whether it has only reads that other ranks have asked for. Those change nothing in the rank.
  bool is_of_remote_reads = false;
  SessionId session;
  std::vector<Copy> copies;
};

}  // namespace orrery::core

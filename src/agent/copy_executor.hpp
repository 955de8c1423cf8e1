// Makes the copies that the engine has queued, in a rank's memory.
#pragma once

#include <mutex>
#include <vector>

#include "agent/word_locks.hpp"
#include "core/copy.hpp"
#include "ipc/rank_memory.hpp"

namespace orrery::agent {

/// Several threads may call at once, each for another rank, and without the engine lock.
///
/// The rank may replace its pages at any time without telling the agent, so nothing about them is
/// remembered. A batch that lies wholly in the arena goes through the agent's own mapping, after
/// one look at the rank's. Any other goes by the rank's addresses.
class CopyExecutor {
 public:
  /// Sets the outcome of each. Neighbouring reads share a system call, and so do writes. After a
  /// failure, the memory knows whether its rank is gone.
  void execute(std::span<core::Copy> copies, const ipc::RankMemory& memory);

 private:
  /// An atomic is a read and then a write. So it must not overlap another on the
  /// same memory, which two ranks may both have mapped.
  struct Word {
    const ipc::RankMemory* memory;
    std::uint64_t address;
    std::uint64_t file;  ///< The inode of its `ipc::FilePlace`.
    pid_t process;
  };

  /// False, with nothing done, unless all lie in the arena and no other agent has locked a word
  /// there.
  bool execute_in_arena(std::span<core::Copy> copies, const ipc::RankMemory& memory);
  /// `view` is the agent's own of the copy's memory, which the caller has locked for an atomic.
  core::Copy::Outcome copy_directly(core::Copy& copy, const ipc::RankMemory& memory,
                                    std::byte* view);
  /// The same, but `view` may be null.
  core::Copy::Outcome update(core::Copy& copy, const ipc::RankMemory& memory, std::byte* view);
  /// Tries again while the word is busy, and counts that off `retries`.
  core::Copy::Outcome update_patiently(core::Copy& copy, const ipc::RankMemory& memory,
                                       int& retries);
  /// False if an atomic that is under way may be on the same memory. `end_update` follows anyway.
  bool begin_update(const Word& word);
  void end_update(const ipc::RankMemory& memory);

  std::mutex mutex_;  ///< Never held in a system call.
  std::vector<Word> updating_;
  WordLocks locks_;  ///< For the atomics of other agents, which `updating_` doesn't list.
};

}  // namespace orrery::agent

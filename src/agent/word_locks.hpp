// Keeps the atomics of different agents off one word.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "core/copy.hpp"
#include "ipc/rank_memory.hpp"

namespace orrery::agent {

/// An atomic is a read and then a write. Another agent of the
/// host may reach the same word, if one process has two agents or processes share a mapping.
///
/// The locks are the kernel's, on ranges of files, so they end with their agent. Each stands for
/// memory of one process or file, so a paused agent holds up only atomics on the memory that it is
/// updating.
///
/// Any thread may call.
class WordLocks {
 public:
  using Outcome = core::Copy::Outcome;

  /// A shared word is locked in both.
  struct Files {
    Descriptor of_user;  ///< In /dev/shm, where no other user can interfere.
    /// An event counter. Linux gives them all one inode, whatever their user or container.
    Descriptor of_host;
  };

  WordLocks() = default;
  WordLocks(const WordLocks&) = delete;
  WordLocks& operator=(const WordLocks&) = delete;
  /// The last agent that uses the file for shared words removes it.
  ~WordLocks();

  /// Calls `update` under the locks of the eight bytes at `word`, which lie at `place`. Without
  /// calling it, gives `busy` if they are taken, and `failed` if a shared word can't be locked.
  Outcome with_lock(const ipc::RankMemory& memory, std::uint64_t word, ipc::FilePlace place,
                    absl::FunctionRef<Outcome()> update);
  /// The same for any stretch of the rank's arena.
  Outcome with_lock_in_arena(const ipc::RankMemory& memory, wire::Extent stretch,
                             absl::FunctionRef<Outcome()> update);

 private:
  static Outcome with_lock_in_process(const ipc::RankMemory& memory, wire::Extent stretch,
                                      absl::FunctionRef<Outcome()> update);
  Outcome with_lock_of_file(const ipc::RankMemory& memory, ipc::FilePlace place,
                            absl::FunctionRef<Outcome()> update);
  Files borrow_files();
  void give_back(Files files);
  Descriptor open_file_of_user();

  std::mutex mutex_;
  std::string path_;  ///< Of the file for shared words, once that has been needed.
  /// A lock belongs to one opening of its file, so each thread needs its own.
  std::vector<Files> openings_;
};

}  // namespace orrery::agent

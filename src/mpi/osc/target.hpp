// This member's part of a window, as the target of the others' records.
#pragma once

#include <map>

#include "mpi/osc/lock_batches.hpp"
#include "mpi/osc/roster.hpp"
#include "mpi/osc/update.hpp"
#include "mpi/osc/window_lock.hpp"

namespace orrery::mpi::osc {

class Target {
 public:
  /// A dynamic window has no base, and its displacements are addresses.
  Target(Roster& roster, void* base, bool dynamic)
      : roster_(roster), base_(base), dynamic_(dynamic) {}

  void attach(const void* start, std::size_t length);
  void detach(const void* start);

  /// A get reads from `copy`, unless that is null.
  void access(const Record& record, Body body, const char* copy);
  void lock(int origin, Mode mode, int attempt);
  void unlock(int origin);
  /// Lets a batch share the lock, unless somebody has it or wants it exclusively.
  Verdict share(BatchNumber batch, Body cover);
  /// `decide_on_waiters` must follow a change.
  BatchShares& shares() { return shares_; }
  /// Returns the room for the payload.
  char* answer(int origin, std::size_t length = 0);
  void refuse(int origin, int error);

  void lose(int origin);
  [[nodiscard]] bool has_waiters() const { return lock_.has_waiters(); }
  void decide_on_waiters();

 private:
  /// What the neighbours hold of the lock without a record.
  [[nodiscard]] Use use_by_neighbours() const;
  [[nodiscard]] bool is_attached(const Piece& piece) const;
  void change(const Record& record, const Pieces& pieces, std::size_t length, Body payload);
  /// Fetches and changes one piece at a time, in cells if it is aligned.
  void update(const Record& record, const Pieces& pieces, Body payload, char* result);

  Roster& roster_;
  void* base_;
  bool dynamic_;
  std::multimap<std::uintptr_t, std::uintptr_t> attached_;  ///< From starts to ends.
  std::map<int, Effect> untold_misses_;  ///< The accesses outside the window, by origin.
  WindowLock lock_;
  BatchShares shares_{roster_};
};

}  // namespace orrery::mpi::osc

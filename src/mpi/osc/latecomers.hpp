// The live origins without which an exposure has ended, after the loss of another.
//
// The target's program has had its window back since, so what they read there may be newer than
// their epoch. So the target first warns them. One that heeds the warning in time reads only by
// records from then on, and its gets are served from a copy of the window as the exposure left it.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "mpi/osc/memory.hpp"
#include "mpi/osc/record.hpp"

namespace orrery::mpi::osc {

class Latecomers {
 public:
  /// All of its reads so far have ended, and the later ones in such epochs come as records.
  void note_heed(int origin) { heedful_.insert(origin); }
  [[nodiscard]] bool has_heeded(int origin) const { return heedful_.contains(origin); }

  /// An exposure of that memory ends without these.
  void add(const std::vector<int>& origins, std::span<char> part);
  /// Where that access is to read instead of the window, or null.
  const char* source_for(const Record& access);
  /// Ends the origin's oldest late epoch, if it has one. True if all that it has read was right.
  std::optional<bool> end_epoch(int origin);
  void lose(int origin) { epochs_.erase(origin); }

 private:
  /// It is null for an epoch whose reads can't be confirmed.
  using Copy = std::shared_ptr<const Mapping>;

  static Copy copy_of(std::span<char> part);

  std::set<int> heedful_;
  std::map<int, std::deque<Copy>> epochs_;  ///< By origin. None is empty.
};

}  // namespace orrery::mpi::osc

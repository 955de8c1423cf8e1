// The live origins without which an exposure has ended, after the loss of another.
//
// The target's program has had its window back since, so what they read there may be newer than
// their epoch. So the target first warns them. One that heeds the warning in time reads only by
// records from then on, and its gets are served from a copy of the window as the exposure left it.
#pragma once

#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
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
  void add(const std::vector<int>& origins, std::span<char> part) {
    const bool is_wanted = std::ranges::any_of(origins, [&](int each) { return has_heeded(each); });
    // A copy would lack the stores of an earlier epoch that has yet to end.
    const Copy copy = is_wanted && epochs_.empty() ? copy_of(part) : nullptr;
    for (const int origin : origins) epochs_[origin].push_back(has_heeded(origin) ? copy : nullptr);
  }

  /// Where that access is to read instead of the window, or null.
  /// An atomic must see the stores before it, which the copy lacks.
  const char* source_for(const Record& access) {
    const auto reading = static_cast<Reading>(access.detail);
    const auto epochs = reading != Reading::other ? epochs_.find(access.sender) : epochs_.end();
    if (epochs == epochs_.end()) return nullptr;
    Copy& copy = epochs->second.front();
    if (reading == Reading::exposed_atomic) copy = nullptr;
    return copy ? copy->start() : nullptr;
  }

  /// Ends the origin's oldest late epoch, if it has one. True if all that it has read was right.
  std::optional<bool> end_epoch(int origin) {
    const auto epochs = epochs_.find(origin);
    if (epochs == epochs_.end()) return std::nullopt;
    const bool has_read_copy = epochs->second.front() != nullptr;
    epochs->second.pop_front();
    if (epochs->second.empty()) epochs_.erase(epochs);
    return has_read_copy;
  }

  void lose(int origin) { epochs_.erase(origin); }

 private:
  /// A longer copy would make the error of the exposure late.
  static constexpr std::size_t longest_copy = 256 << 20;

  /// It is null for an epoch whose reads can't be confirmed.
  using Copy = std::shared_ptr<const Mapping>;

  /// The kernel makes it, since a window may span pages that no access ever touches.
  static Copy copy_of(std::span<char> part) {
    if (part.empty() || part.size() > longest_copy) return nullptr;
    std::optional<Mapping> copy = Mapping::of_own_memory(part.size());
    if (!copy) return nullptr;
    const iovec to{copy->start(), part.size()};
    const iovec from{part.data(), part.size()};
    if (::process_vm_readv(::getpid(), &to, 1, &from, 1, 0) != std::ssize(part)) return nullptr;
    return std::make_shared<Mapping>(std::move(*copy));
  }

  std::set<int> heedful_;
  std::map<int, std::deque<Copy>> epochs_;  ///< By origin. None is empty.
};

}  // namespace orrery::mpi::osc

// Tells apart the communicators that have had the same number and members, one after the other.
//
// Each member counts them for itself. The counts agree as long as every making gets as far as the
// count at all members, or at none. Where that is in doubt, the number is never used again.
#pragma once

#include <cstdint>
#include <unordered_map>

namespace orrery::mpi::pml {

class Generations {
 public:
  /// `key` is a hash of the number and the members. The count may wrap, since each
  /// generation drops what is left of all the earlier ones.
  std::uint16_t next(std::uint64_t key) { return counts_[key]++; }
  [[nodiscard]] std::uint16_t peek(std::uint64_t key) const {
    const auto found = counts_.find(key);
    return found != counts_.end() ? found->second : 0;
  }

 private:
  std::unordered_map<std::uint64_t, std::uint16_t> counts_;
};

}  // namespace orrery::mpi::pml

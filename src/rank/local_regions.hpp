// Small reads from ranks of the same machine, which the reader makes without the agent.
//
//   unknown --the agent serves a read, and says where the region lies--> known
//      ^                                                                   |
//      +------------ the key's word is gone, or any peer is lost or back --+
//
// One system call copies the bytes, and then the word in which the owner keeps the key. If the key
// is still there, the region was exposed for the whole copy. So a withdrawal never waits for a
// reader. This path only ever succeeds: in any doubt the read goes to the agent, which has the
// errors.
#pragma once

#include <array>

#include "wire/reports.hpp"

namespace orrery::rank {

class LocalRegions {
 public:
  /// Longer reads go to the agent, so that posting one never takes long.
  static constexpr std::size_t read_limit = wire::inline_limit;

  enum class Outcome : std::uint8_t { read, failed, denied };

  /// Leaves `into` untouched unless it succeeds. Needs no lock.
  static Outcome read(const wire::RegionReport& region, std::uint64_t offset, ByteSpan into);

  /// Null if the region is unknown.
  [[nodiscard]] const wire::RegionReport* find(wire::PeerId owner, Key key) const {
    const wire::RegionReport& region = regions_[key.value % region_limit];
    return region.key == key && region.owner == owner && region.process != 0 ? &region : nullptr;
  }
  /// False once the kernel has refused to let this process read another.
  [[nodiscard]] bool wants_more() const { return !denied_; }

  void learn(const wire::RegionReport& region) {
    regions_[region.key.value % region_limit] = region;
  }
  void note_failure(Key key, Outcome outcome) {
    regions_[key.value % region_limit] = {};
    denied_ |= outcome == Outcome::denied;
  }
  void forget_all() { regions_.fill({}); }

 private:
  /// Keys are random, and one that meets another in the table takes its place.
  static constexpr std::size_t region_limit = 512;

  std::array<wire::RegionReport, region_limit> regions_{};
  bool denied_ = false;
};

}  // namespace orrery::rank

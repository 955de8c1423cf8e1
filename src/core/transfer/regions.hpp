// Exposed memory, and the keys to it.
//
//   registering --> open --> closing --> gone
//    (waits for       |      (waits for slices in flight)
//     pins to end,    +-- keys work only here
//     and the network)
#pragma once

#include "base/invariant.hpp"
#include "core/endpoint/endpoints.hpp"
#include "core/transfer/pin_cache.hpp"

namespace orrery::core {

class Regions {
 public:
  /// Of one endpoint's and all others' together. Past it, exposing fails with `pin_limit`.
  static constexpr std::size_t region_limit = std::size_t{1} << 20;

  Regions(Environment& environment, Endpoints& endpoints, PinCache& pins)
      : environment_(environment), endpoints_(endpoints), pins_(pins) {}

  void expose(Endpoint& owner, const wire::ExposeCommand& command);
  void withdraw(Endpoint& owner, const wire::WithdrawCommand& command);
  void withdraw_all(Endpoint& owner);

  /// Where `length` bytes at `offset` lie in the owner's memory, if the key allows that.
  [[nodiscard]] tl::expected<wire::Extent, Cause> locate(const Endpoint& owner, Key key,
                                                         std::uint64_t offset, std::uint64_t length,
                                                         Access needed) const;
  /// Keeps a withdrawal from returning, for as long as slices may touch the region.
  void hold(Key key) { ++regions_.at(key.value).holds; }
  void release(Key key) {
    ORRERY_INVARIANT(regions_.at(key.value).holds > 0);
    --regions_.at(key.value).holds;
  }
  [[nodiscard]] bool is_open(Key key) const {
    const auto found = regions_.find(key.value);
    return found != regions_.end() && found->second.stage == Stage::open;
  }
  /// Those whose withdrawal has waited as long as a drop does.
  [[nodiscard]] std::set<Key> overdue() const;
  /// As `PinCache::pin`, for a slice of a region that is open or held. That needs no pins while the
  /// region's own registration is usable.
  Pins pin(Key key, SliceJob& job, Access rights);

  /// Whether one has ever been exposed that a read could need the lanes for.
  [[nodiscard]] bool may_be_read_on_lanes() const { return may_be_read_on_lanes_; }

  /// Moves on the regions that wait.
  void flush() {
    if (!waiting_.empty()) std::erase_if(waiting_, [&](Key key) { return advance(key); });
  }

 private:
  enum class Stage : std::uint8_t { registering, open, closing };

  struct Region {
    Endpoint* owner;
    wire::Extent memory;
    Access access;
    Stage stage = Stage::registering;
    bool has_claimed = false;                ///< Whether it has its share of the pin budget.
    std::optional<MemoryKey> memory_key;     ///< Nothing if the network has refused it.
    std::optional<wire::RequestId> request;  ///< The one that waits for this stage to end.
    std::uint32_t holds = 0;
    std::optional<Instant> withdrawn_at;
  };

  bool advance(Key key);
  void remove(Key key);

  Environment& environment_;
  Endpoints& endpoints_;
  PinCache& pins_;
  absl::flat_hash_map<std::uint64_t, Region> regions_;
  std::vector<Key> waiting_;
  bool may_be_read_on_lanes_ = false;
};

}  // namespace orrery::core

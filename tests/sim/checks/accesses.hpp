// Promise 3 for one-sided operations. Every store into a region must be explained by one of them.
#pragma once

#include "sim/world/world.hpp"

namespace orrery::sim {

class AccessCheck final : public Observer {
 public:
  explicit AccessCheck(World& world) : world_(world) {}

  void posted(Operation& operation) override;
  void completed(Operation& operation) override;
  void announced(Process& process, const wire::PeerReport& report) override;
  void storing(Region& region, std::uint64_t offset, ByteView bytes, bool by_agent) override;

 private:
  /// What a part of an operation's range held for a time.
  struct Version {
    std::uint64_t offset;  ///< From the start of that range.
    std::vector<std::byte> bytes;
  };

  struct Effect {
    const Operation* operation;
    std::vector<wire::Extent> stored;  ///< By a write or atomic, as offsets within the region.
    std::uint64_t found = 0;
    /// Of a read or a compare-and-swap: what its range held at its start, and each store into that
    /// range while it was under way.
    std::vector<Version> versions;
  };

  /// An error that repeats an old loss.
  struct Repeat {
    Step step = 0;
    Incarnation spared;    ///< The one that has been reported back since.
    Step returned_at = 0;  ///< When that report was put into the ring.
  };

  struct Event {
    std::uint32_t serial = 0;
    Step read_at = 0;
  };

  static bool explain(Effect& effect, Region& region, std::uint64_t offset, ByteView bytes);
  static void note_version(Effect& effect, std::uint64_t offset, ByteView bytes);
  /// Whether each byte is one that its place held while the operation was under way.
  static bool is_current(const Effect& effect, ByteView bytes);
  void check_applicable(const Effect& effect, wire::Extent range);
  bool repeats_old_loss(const Operation& operation);
  void note_news(const Operation& operation);
  void check_late_store(const Operation& operation);
  void check_origin_is_not_lost(const Operation& operation);
  void check_origin_has_no_successor(const Operation& operation);
  bool has_heard_of_end(const Process& target, const Process& origin, Step since);
  void check_success(const Effect& effect);
  void check_refusal(const Operation& operation);

  World& world_;
  std::unordered_map<const Region*, std::map<std::uint64_t, Effect>> effects_;
  /// The step at which each process was last told of a peer's absence, or of its successor.
  std::map<std::pair<const Process*, wire::PeerId>, std::uint64_t> news_;
  /// The same for the failure to resolve another's address.
  std::map<std::pair<const Process*, const Process*>, Step> refuted_;
  /// The processes whose addresses each process has resolved.
  std::map<const Process*, std::set<const Process*>> introduced_;
  std::map<std::pair<const Process*, wire::PeerId>, Repeat> repeats_;
  /// The last event with each cause that each process has had of a peer.
  std::map<std::tuple<const Process*, wire::PeerId, Cause>, Event> causes_;
  /// The steps at which each send began and ended that has failed with `peer_left`.
  std::map<std::pair<const Process*, wire::PeerId>, std::vector<std::pair<Step, Step>>> refusals_;
};

}  // namespace orrery::sim

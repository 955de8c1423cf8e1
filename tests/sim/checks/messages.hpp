// Promises 1 and 2: exact delivery, fencing, order, and no silent hole.
#pragma once

#include "sim/world/world.hpp"

namespace orrery::sim {

class MessageCheck final : public Observer {
 public:
  explicit MessageCheck(World& world) : world_(world) {}

  void posted(Operation& operation) override;
  void completed(Operation& operation) override;
  void announced(Process& process, const wire::PeerReport& report) override;
  void noticing(Process& process, ByteView notice) override;
  void noticed(Process& process, ByteView notice) override;
  void conclude(bool drained) override;

 private:
  /// What became of a message.
  struct Fate {
    std::optional<Incarnation> addressed;
    const Operation* taker = nullptr;  ///< The first receive or claim that matched it.
    const Operation* consumer = nullptr;
    std::optional<Step> sender_stopped;  ///< If that is why its send failed.
    std::size_t earlier = 0;             ///< How many messages went the same way before it.
    /// When it left its receiver's queue, if that was by its sender's wish and with no loss.
    std::optional<Step> recalled_at;
  };
  using Way = std::pair<std::size_t, wire::PeerId>;  ///< A sender, and its name for the receiver.

  void check_return(Process& process, const wire::PeerReport& report);
  void check_match(Operation& receive);
  void check_content(Operation& receive, const Operation& message);
  void check_incarnation(Operation& operation);
  void check_receiver_was_there(const Operation& send);
  void check_not_passed_over(const Operation& receive);
  void check_claim_in_vain(const Operation& receive);
  void check_order(const Operation& receive);
  void check_kept(const Operation& message, bool drained);
  bool has_successor(const Process& sender);
  bool left_within_earshot(const Process& sender, const Agent& listener);
  bool counts_as_dead(const Process& sender, const Agent& listener);
  bool outlives_its_slot(const Operation& message, const Process& receiver);
  bool may_be_missing(const Operation& lost, const Operation& later, const Operation& receive);
  bool may_have_matched(const Operation& message, const Process& receiver, Step before);
  [[nodiscard]] const Operation& message_of(const Operation& receive) const {
    return world_.history[receive.report->value];
  }

  World& world_;
  std::unordered_map<std::uint64_t, Fate> fates_;
  std::unordered_map<const Process*, Step> last_stops_;
  std::map<Way, std::vector<const Operation*>> ways_;
  std::unordered_map<const Process*, std::vector<const Operation*>> matches_;  ///< As they ended.
  /// What could be recalled from each process before the notice that it is acting on.
  std::unordered_map<const Process*, std::vector<std::uint64_t>> sightings_;
  Step notice_began_ = 0;
  bool has_recallable_sends_ = false;
};

}  // namespace orrery::sim

// Gives pairs of this machine's endpoints rings of their own, within the receiver's budgets.
//
// The agent only introduces the two. It never maps their memory, nor sees their messages.
#pragma once

#include "core/protocol/admission.hpp"

namespace orrery::core {

class PairBroker {
 public:
  /// A longer message goes through the agent, which shares its copy among the machine's cores.
  static constexpr std::uint32_t offer_limit = 2 * mebibyte;
  /// A ring costs the agent and the receiver several system calls. So a sender that keeps asking,
  /// because it scribbles or is out of descriptors, gets one that is no larger only this often.
  static constexpr Duration replacement_interval = 1s;

  PairBroker(Environment& environment, Endpoints& endpoints, Admission& admission)
      : environment_(environment), endpoints_(endpoints), admission_(admission) {}

  /// Answers with a PairReport to both endpoints, or with a refusal to the sender.
  void connect(Endpoint& sender, const wire::PairCommand& command);

 private:
  /// Null unless the two may exchange messages now.
  Endpoint* receiver_for(Endpoint& sender, wire::Slot slot);
  /// Returns whether the ring has grown. It stays as it is if the budgets have no room.
  bool grow(Endpoint& receiver, std::uint32_t& capacity);
  /// False if the pair has had a ring of the same size too recently.
  bool try_to_replace(RingGrant& ring) const;
  [[nodiscard]] std::uint32_t longest_offer() const;
  [[nodiscard]] Incarnation incarnation_of(const Endpoint& endpoint) const {
    return endpoints_.incarnation_of(endpoint);
  }

  Environment& environment_;
  Endpoints& endpoints_;
  Admission& admission_;
};

}  // namespace orrery::core

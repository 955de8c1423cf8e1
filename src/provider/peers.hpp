// One endpoint's view of an address vector, and what it does about losses.
//
// libfabric has no call to acknowledge a loss, so this does, once an operation has told the
// application of it. A wildcard receive therefore fails once and then works again.
//
// Whatever names a member that was lost keeps failing, as messages may have been lost with it. Only
// the return of a stranger is acknowledged, which has neither been inserted nor been heard from.
// That leaves no hole: if it has sent something that never arrived, it has this endpoint as a lost
// member, and sends nothing more. Its agent then refuses this endpoint's messages. A receive or an
// injection would hear nothing of that, so the agent is asked when such a peer is inserted. Any
// other member may have lost this endpoint before the agent here knew of it, so it is asked before
// the first send or receive that involves it. A wildcard involves them all.
#pragma once

#include <rdma/fabric.h>

#include <map>
#include <vector>

#include "base/time.hpp"
#include "orrery/orrery.hpp"

namespace orrery::provider {

/// The end of a receive that names a member which keeps this endpoint lost.
inline Error refusal_by(Rank rank) {
  return {.operation = Operation::receive, .cause = Cause::peer_unreachable, .peer = rank};
}

class Peers {
 public:
  /// `group` is empty, and grows with the address vector.
  Peers(const orrery::Endpoint& endpoint, Group group)
      : endpoint_(endpoint), group_(std::move(group)) {}

  /// An address that comes again is the same member, with all that is known of it.
  void meet(std::span<const Address> addresses);
  /// Whether the address has been met, and was not refused.
  [[nodiscard]] bool knows(const Address& address) const { return known_.contains(address.bytes); }
  /// Whether the members were named by an agent whose ledger the agent of `own_name` lacks. Every
  /// operation then fails for good.
  [[nodiscard]] bool are_beyond_reach_of(const Address& own_name) const;
  /// Call this before the application gets that name.
  void publish(const Address& own_name);
  /// The position must be vacant.
  void place(fi_addr_t position, const Address& address);
  void remove(fi_addr_t position);

  /// `no_rank` for an address that was refused or removed.
  [[nodiscard]] Rank rank_of(fi_addr_t position) const {
    return position < ranks_.size() ? ranks_[position] : no_rank;
  }
  [[nodiscard]] fi_addr_t position_of(Rank rank) const {
    return rank.value >= 0 ? members_[rank.value].position : FI_ADDR_NOTAVAIL;
  }

  /// A stranger's messages match only once this has seen its return.
  void take_events() {
    while (const auto event = endpoint_.next_event()) take(*event);
  }
  /// No event tells that a member has left, so this learns it from the fate of earlier injections.
  void check_injections();
  /// Why the member was lost, by all that the agent has reported so far.
  Cause loss_of(Rank rank) {
    take_events();
    return members_[rank.value].loss;
  }
  /// Whether it is the member that keeps this endpoint lost, so that the agent here sees no loss.
  [[nodiscard]] bool is_lost_to(Rank rank) const {
    return rank.value >= 0 && members_[rank.value].keeps_us_lost;
  }
  /// Whether it has been lost and resumed with, and `take_answers` has yet to settle that.
  [[nodiscard]] bool is_in_doubt(Rank rank) const { return members_[rank.value].in_doubt; }
  /// Sets out to learn that, once for each member. False if there is no room for that now.
  bool ask(Rank rank);
  /// Has `take_answers` do that for every member, those to come included.
  void ask_all() { asks_all_ = true; }
  /// A member for which `is_lost_to` has come to hold, or `no_rank`.
  Rank take_answers();
  /// For a failure that the application is told of. A wildcard's stands for all losses so far, and
  /// any other only for that of the peer which it names.
  void acknowledge(const Error& failure, bool wildcard);
  /// For a wildcard of the provider's own, of which the application hears nothing.
  void acknowledge_silently(const Error& failure);
  /// A loss that was acknowledged like that, and that no call has reported since. The next
  /// wildcard must fail with it.
  [[nodiscard]] const Error* untold_loss() const {
    if (lasting_loss_) return &*lasting_loss_;
    return untold_.empty() ? nullptr : &untold_.front();
  }

 private:
  struct Member {
    fi_addr_t position = FI_ADDR_NOTAVAIL;  ///< The first, if it has several.
    int insertions = 0;                     ///< Those that have not been removed.
    Cause loss = Cause::none;
    bool asked = false;
    bool in_doubt = false;
    bool keeps_us_lost = false;
  };

  struct Question {
    Rank rank;
    Request request;
  };

  bool try_to_meet(std::span<const Address> strangers);
  void settle_new_members();
  void ask_resumed_members();
  void ask_remaining_members();
  bool take_answer(Question& question);
  void note_departure(const Error& failure);
  void keep_silent_losses_of_members();
  void take(const PeerEvent& event);
  void take_return(const PeerEvent& event);
  /// False if the loss is not of a member.
  bool mark_lost(const PeerEvent& loss);

  const orrery::Endpoint& endpoint_;
  Group group_;
  Address public_name_ = endpoint_.address();  ///< The latest that a peer may have.
  Address first_own_name_{};                   ///< As it was when the first member was met.
  std::map<decltype(Address::bytes), Rank> known_;
  std::vector<Rank> ranks_;      ///< By position.
  std::vector<Member> members_;  ///< By rank.
  int settled_members_ = 0;  ///< The later ranks are being inserted, and nothing has named them.
  std::vector<PeerEvent> unacknowledged_;
  std::vector<Error> untold_;
  std::vector<PeerEvent> own_losses_;      ///< Those by this endpoint's fault, if unacknowledged.
  std::vector<PeerEvent> silent_losses_;   ///< Those of them that were acknowledged silently.
  std::optional<Error> lasting_loss_;      ///< One of these that is a member's.
  std::vector<PeerEvent> lost_strangers_;  ///< They may yet be inserted.
  std::vector<PeerEvent> resumed_strangers_;
  std::vector<Question> questions_;
  Instant next_check_;  ///< Of injections.
  bool asks_all_ = false;
  Rank next_to_ask_{0};  ///< For `ask_all`.
};

}  // namespace orrery::provider

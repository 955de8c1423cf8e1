#pragma once

#include <array>

#include "rank/collective/group_state.hpp"

namespace orrery::rank {

/// One member's part in one collective: the sends and receives of its schedule.
///
/// No member may be left waiting, though a loss need not be known to all, and the others may be in
/// a later collective than the one that failed here. So a member that fails bids farewell to all
/// who could ever wait for it, by closing the collectives' context at their agents. A farewell
/// can't reach a member that is lost, or has yet to start. So the member closes its own context
/// for good, and whoever has waited a while for it asks its agent, again and again.
///
/// Messages between two members keep their order, which alone tells one collective from the next.
/// A count would differ between members that have made the same group a different number of times.
class Collective {
 public:
  /// No schedule has more rounds.
  static constexpr unsigned round_limit = 34;
  /// Nor more sends. A speaker has up to 36 in teams, and one for each of 17 children.
  static constexpr unsigned send_limit = 53;

  Collective(GroupState& group, Operation operation);

  [[nodiscard]] bool failed() const { return failure_.has_value(); }

  /// Returns at once. `data` must stay as it is until `settle` or `finish`.
  void send(int to, unsigned round, ByteView data);
  /// Waits for a message of exactly this length.
  void receive(int from, unsigned round, ByteSpan buffer);
  /// Waits for the sends so far.
  void settle();
  Result<> finish();

 private:
  struct Send {
    Request request;
    Rank to;
  };

  [[nodiscard]] Tag tag_of(unsigned round) const {
    return {group_.history().fingerprint.value << wire::round_bits | round};
  }
  /// Returns once the send has ended or the group is broken.
  void listen_beside(Send& send);
  /// Withdraws the request if the collective has failed, or fails first.
  Result<Completion> await(Request& request, Rank partner);
  /// Returns once `over` holds or the group is broken, be it only at the partner.
  template <typename Condition>
  void wait_for(Rank partner, const Condition& over);

  void notice_breakage();
  /// For a value that the agent of the member `closed_at` has given.
  void fail_as_told(std::uint64_t value, Rank closed_at, std::string_view detail);
  /// Swaps the two ends if it was the witness who was cut off. Returns false if it takes the
  /// culprit's answer to tell, and this group can't ask it.
  bool weigh(wire::Blame& blame);
  /// Whether that peer can be reached now.
  bool answers(wire::PeerId peer);
  void look_for_farewell(Rank leaver);
  void wait_for_stores_of_culprit();
  void fail(Cause cause, Rank culprit, std::string_view detail);
  void fail_over(const Error& error, Rank partner);

  GroupState& group_;
  const Operation operation_;
  const Context context_;
  std::optional<Error> failure_;
  std::array<Send, send_limit> sends_;
  std::size_t send_count_ = 0;
};

/// Breaks the group, and lets any member that asks know it. It can't fail.
void close_collectives(GroupState& group);
/// Tells every member that could wait for this one that the broken group is over, once.
void bid_farewell(GroupState& group);

/// All whom `self` sends to or receives from, in any collective of its group.
std::vector<Rank> possible_partners(const Topology& meeting, int self);

}  // namespace orrery::rank

// Decides when a member of a revoked view stands for leader. Two leaders at once cost only time.
//
// The first member that seems alive stands at once. The others wait, the longer the more machines
// and neighbours come before them, and put it off again whenever they hear from a leader.
#pragma once

#include "team/protocol/environment.hpp"

namespace orrery::team {

class Election {
 public:
  explicit Election(Environment& environment) : environment_(environment) {}

  /// The view is revoked. Word of that goes up a tree of the members, to the one that should lead.
  void open();
  void close();

  /// A request has come with a ballot that is at least as high as any before.
  void follow(Ballot ballot);
  /// This member's own ballot has met a higher one, whose leader may be dead by now.
  void yield_to(Ballot ballot);
  void back_off(Ending obstacle);
  /// The failure detector has changed its mind about some rank.
  void reconsider() { reconsider_ = is_open_; }
  /// If that rank has led, it does so no more, though its successor may make it seem alive.
  void depose(Rank rank);
  /// If that rank leads, this member stands at once in its place.
  void take_over_from(Rank rank);

  /// The ballot to lead with, if it is this member's turn.
  std::optional<Ballot> tick();
  [[nodiscard]] Instant deadline() const {
    return reconsider_ ? environment_.now : std::min(stand_at_, tell_again_at_);
  }

 private:
  /// Of the members before this one that seem alive.
  struct Predecessors {
    Rank speaker = no_rank;  ///< The first of the smallest block that has any.
    std::size_t neighbours = 0;
    std::size_t other_machines = 0;
  };

  void tell(Rank speaker);
  void stop_telling();
  [[nodiscard]] Predecessors predecessors() const;
  [[nodiscard]] std::size_t count_reachable() const;
  /// Nothing cuts short the back-off of such a member. If it is heard but can't hear, its ballots
  /// would otherwise keep overtaking those of the members that have a quorum.
  [[nodiscard]] bool still_lacks_quorum() const;
  Duration delay_behind(const Predecessors& before);
  void wait(Duration least);

  Environment& environment_;
  bool is_open_ = false;
  bool reconsider_ = false;
  Ballot highest_;
  std::optional<Rank> leader_;
  Instant stand_at_ = never;
  Rank told_ = no_rank;  ///< Of the revocation.
  Instant tell_again_at_ = never;
  Duration tell_interval_{};
  int failures_ = 0;
  std::size_t reachable_when_standing_ = 0;
  bool lacked_quorum_ = false;  ///< In its own last ballot.
};

}  // namespace orrery::team

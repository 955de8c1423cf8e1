// A sweep takes a leader's request down a tree to many ranks, and their answers back up.
//
// The tree is made on the way: each process splits its targets into runs of neighbouring ranks,
// and hands each run to one rank in it. Only the leader retries. It asks again for the ranks that
// are still missing, both directly and through ranks that have answered, so that neither a dead
// relay nor a cut between two machines hides a live rank.
#pragma once

#include <map>

#include "team/protocol/environment.hpp"

namespace orrery::team {

/// The leader's end.
class Sweep {
 public:
  /// Sends the request to all the targets but this process.
  Sweep(Environment& environment, SweepRequest request, std::vector<Rank> targets);

  [[nodiscard]] const SweepRequest& request() const { return request_; }
  [[nodiscard]] Instant started() const { return started_; }
  /// Leaves out this process. It may include ranks that have answered since the last retry.
  [[nodiscard]] const std::vector<Rank>& targets() const { return missing_; }
  [[nodiscard]] bool has_answered(Rank rank) const { return answered_[rank.value]; }
  /// Returns false if the rank had answered before.
  bool note_answer(Rank rank);
  /// Asks for the missing ranks through ranks of other machines that have answered.
  void ask_through_relays();
  /// A process that is no target, and has answered an earlier sweep.
  void add_relay(Rank rank) { responders_.push_back(rank); }

  void tick();
  [[nodiscard]] Instant deadline() const { return retry_at_; }

 private:
  Environment& environment_;
  SweepRequest request_;
  std::vector<Rank> missing_;
  std::vector<bool> answered_;
  std::vector<Rank> responders_;
  Instant started_;
  Instant retry_at_;
  Duration interval_ = first_retry;
  std::size_t retries_ = 0;
};

/// Every other process's part. An entry lives for a few times `relay_wait`, which bounds their
/// number. Answers that come later are passed on one by one.
class Relay {
 public:
  explicit Relay(Environment& environment) : environment_(environment) {}

  /// Passes the request on, and sends `own` back together with the targets' answers.
  void forward(SweepRequest request, SweepReply own);
  /// Takes a reply whose path leads beyond this process.
  void collect(SweepReply reply);
  void clear() { open_.clear(); }

  void tick();
  [[nodiscard]] Instant deadline() const;

 private:
  struct Gathering {
    SweepReply merged;
    std::size_t awaited = 0;
    Instant until;
  };

  void send_back(SweepReply reply);

  Environment& environment_;
  std::map<std::uint32_t, Gathering> open_;  ///< By cookie.
  std::uint32_t last_cookie_ = 0;
};

}  // namespace orrery::team

// A sweep takes a leader's request down a tree to many ranks, and their answers back up.
//
// The tree is made on the way: each process splits its targets by the blocks of the layout, and
// hands each block to one rank in it. So one process speaks for each machine. It only carries the
// others' answers, and has no say over them, so its loss costs nothing but time.
//
// Only the leader retries. It asks again for the ranks that are still missing, both directly and
// through ranks that have answered, so that neither a dead speaker nor a cut between two machines
// hides a live rank.
#pragma once

#include <functional>
#include <map>

#include "team/protocol/environment.hpp"

namespace orrery::team {

/// The leader's end.
class Sweep {
 public:
  /// Sends the request to all the targets but this process. It expects them to take as long as
  /// `pace`, before which it doesn't repeat the request.
  Sweep(Environment& environment, SweepRequest request, std::vector<Rank> targets, Duration pace);

  [[nodiscard]] const SweepRequest& request() const { return request_; }
  [[nodiscard]] Instant started() const { return started_; }
  [[nodiscard]] Instant last_answer_at() const { return last_answer_at_; }
  /// It lasts for `phase_limit`, and is renewed for as long as answers keep coming.
  [[nodiscard]] bool is_over() const { return environment_.now >= ends_at_ && !is_due_renewal(); }
  /// Leaves out this process. It may include ranks that have answered since the last retry.
  [[nodiscard]] const std::vector<Rank>& targets() const { return missing_; }
  [[nodiscard]] bool has_answered(Rank rank) const { return answered_[rank.value]; }
  /// Returns false if the rank had answered before.
  bool note_answer(Rank rank);
  /// Asks for the missing ranks through ranks of other machines that have answered.
  void ask_through_relays();
  /// A process that gives this sweep no answer, and has answered an earlier one.
  void add_relay(Rank rank) { responders_.push_back(rank); }

  void tick();
  [[nodiscard]] Instant deadline() const { return std::min(retry_at_, ends_at_); }

 private:
  [[nodiscard]] bool is_due_renewal() const { return last_answer_at_ > ends_at_ - phase_limit / 2; }
  void ask_through_relays(const std::vector<Rank>& targets);
  void forget_those_who_answered();

  Environment& environment_;
  SweepRequest request_;
  std::vector<Rank> missing_;
  std::vector<bool> answered_;
  std::vector<Rank> responders_;
  Instant started_ = environment_.now;
  Instant last_answer_at_ = started_;
  Instant ends_at_ = started_ + phase_limit;
  Duration interval_;
  Instant retry_at_ = started_ + interval_;
  std::size_t retries_ = 0;
};

/// Every other process's part. An entry lives for `phase_limit` at most, which bounds their number.
class Relay {
 public:
  explicit Relay(Environment& environment) : environment_(environment) {}

  /// Passes the request on, and then sends this process's answer back together with the targets'.
  void forward(const SweepRequest& request, const std::function<SweepReply()>& answer);
  /// Takes a reply whose path leads beyond this process.
  void collect(Rank from, SweepReply reply);
  void clear() { open_.clear(); }

  void tick();
  [[nodiscard]] Instant deadline() const;

 private:
  struct Gathering {
    SweepReply merged;
    std::vector<Rank> awaited;
    Instant send_at;  ///< For the answers that it has, if it has any.
    Instant until;
  };

  /// Returns whether the gathering is over.
  bool advance(Gathering& gathering);
  void send_back(SweepReply reply);

  Environment& environment_;
  std::map<std::uint32_t, Gathering> open_;  ///< By cookie.
  std::uint32_t last_cookie_ = 0;
};

}  // namespace orrery::team

// The proposer of single-decree Paxos, which chooses a view's successor among that view's members.
//
//   idle --lead--> preparing --a quorum has promised, and a view can be made--> accepting
//    ^                 |                                                          |    |
//    +-----------------+--- a higher ballot, no quorum in time, or no view -------+    | a quorum
//    +------ all members have learnt it, or time is up ------ announcing <--announce-- chosen
//
// The prepare goes to every rank of the job, so it also finds the processes that can be admitted.
// This process is an acceptor too. Its member answers each request, and hands the answer to `hear`.
#pragma once

#include <set>
#include <utility>

#include "team/protocol/planner.hpp"
#include "team/protocol/sweep.hpp"

namespace orrery::team {

class Proposer {
 public:
  explicit Proposer(Environment& environment)
      : environment_(environment), founded_(environment.now) {}

  /// `obstacle` is passed on to the others, for the error that they give if no view comes.
  void lead(Ballot ballot, Ending obstacle);
  /// Tells the members of the environment's view, which has just been chosen here in that ballot.
  void announce(Ballot ballot);
  void stop();

  /// The ballot for which it is preparing or accepting.
  [[nodiscard]] std::optional<Ballot> ballot() const;
  [[nodiscard]] std::optional<Phase> phase() const;
  /// A voter that has promised and is not leaving, if the prepare is being kept waiting by others.
  [[nodiscard]] std::optional<Rank> waiting_voter() const;
  void hear(SweepReply reply);
  /// That process has begun to leave, perhaps since its promise.
  void note_leaver(Rank rank, Token token);

  /// Each of these three gives its news once. The failure `running` is no obstacle: the leader
  /// hopes for a better view from another ballot.
  std::optional<SweepRequest> take_own_request() { return std::exchange(own_request_, {}); }
  std::optional<SweepRequest> take_chosen() { return std::exchange(chosen_, {}); }
  std::optional<Ending> take_failure() { return std::exchange(failure_, {}); }

  void tick();
  [[nodiscard]] Instant deadline() const;

 private:
  void begin(SweepRequest request, std::vector<Rank> targets);
  void count_vote(Rank rank);
  [[nodiscard]] bool has_quorum() const;
  [[nodiscard]] std::set<int> lost_to_others() const;
  [[nodiscard]] bool misses_only_suspects() const;
  void ask_for_suspects();
  [[nodiscard]] bool has_waited_enough() const;
  void propose();
  [[nodiscard]] bool has_stale_suspicion() const;
  bool hopes_for_better_than(const View& planned);
  void fail(Ending obstacle);

  Environment& environment_;
  Instant founded_;
  Instant led_at_;
  std::optional<Sweep> sweep_;
  Promises promises_;
  std::size_t votes_ = 0;
  bool first_has_voted_ = false;
  std::set<int> answering_machines_;
  std::set<std::vector<Rank>> suspect_lists_;  ///< The promises' `silent`, each once.
  Instant suspects_awaited_until_;
  bool has_asked_for_suspects_ = false;
  std::optional<std::uint32_t>
      hopeful_in_;  ///< The last view whose planned successor lacked copies.
  Instant hopeful_until_;

  std::optional<SweepRequest> own_request_;
  std::optional<SweepRequest> chosen_;  ///< The accept that has had a quorum.
  std::optional<Ending> failure_;
};

}  // namespace orrery::team

// One process's whole part in a team: it votes, learns views, keeps checkpoints, and leads if it
// must. It is a function of the events that it is given, and acts only through its `Host`.
//
//              +---------------- learns a later view -----------------+
//              v                                                      |
//   start --> in a view --a participant is lost, revoke, prepare--> revoked
//              |      |                                               |
//              |      +--- hears no participant for `patience` ---+   | no view for `patience`
//              | the last checkpoint is confirmed,                v   v
//              v or a view or a peer says that the team has ended  given up
//           flooding --> ended
//
// A process votes only in a view that names its token. One that has restarted, or was left out,
// answers prepares without a vote, and so becomes a member of the next view.
#pragma once

#include "team/protocol/checkpoints.hpp"
#include "team/protocol/election.hpp"
#include "team/protocol/flap_damper.hpp"
#include "team/protocol/flood.hpp"
#include "team/protocol/lookout.hpp"
#include "team/protocol/proposer.hpp"

namespace orrery::team {

class Member {
 public:
  /// The environment's view is the founding one.
  explicit Member(Environment environment);
  Member(const Member&) = delete;

  // Events. Set the time before a batch of them, and call `tick` after it and at each `deadline`.
  void set_time(Instant now) { environment_.now = now; }
  void receive(Rank from, Message message);
  /// The failure detector's news. It may be wrong. A restart is a loss and then a return.
  void suspect(Rank rank);
  void trust(Rank rank);
  /// Ends the present view.
  void revoke();
  /// Ends the team for all, as no generation can start from the checkpoint folder.
  void give_up_folder() { end(Ending::folder_unusable); }
  /// An event or `tick` has thrown for want of memory, and may be half done. This ends all that may
  /// depend on it: the view, and any ballot of this member. What it has promised, accepted and
  /// confirmed is never left half changed. Neither this nor `revoke` needs memory.
  void note_shortage();
  /// The process is about to go. A member with no slot, as all are before the first view, still
  /// votes until the others can do without that. It goes after `phase_limit`, unless a member with
  /// a slot keeps asking for its vote.
  void leave();
  [[nodiscard]] bool lingers() const {
    return is_leaving() && !has_left_ && outcome_ == Ending::running;
  }
  void save(Label label) { checkpoints_.save(label); }
  /// Whether the next save should pause, so that a slow machine can be replaced.
  [[nodiscard]] bool wants_pause() const { return lookout_.concern() == Concern::change; }
  /// Before that save. The slot does no further work for as long as its checkpoints say
  /// `is_paused`.
  void pause() {
    checkpoints_.pause();
    pause_ends_at_ = environment_.now + environment_.patience / 2;
  }
  /// Ends the pause of every slot.
  void give_up_pause() { hear(environment_.self.rank, Alert{Concern::failed_pause}); }
  /// The host should ask at least once a second, and then give this machine's pace.
  [[nodiscard]] bool wants_pace() const {
    return !revoked() && environment_.is_participant() && lookout_.wants_pace();
  }
  void note_pace(wire::Pace pace) { lookout_.note_pace(std::move(pace), checkpoints_.is_saving()); }
  /// The host should then compute for a moment, and tell what share of that time it has lost.
  [[nodiscard]] bool wants_trial() const { return !revoked() && lookout_.wants_trial(); }
  void note_trial(wire::Share lost) { lookout_.note_trial(lost); }
  /// That member has less room than others, and too little for a shard.
  void note_cramped(Rank rank) { term_.cramped.insert(rank); }
  void skip(std::uint64_t step) { checkpoints_.skip(step); }
  void shard_arrived(ShardId shard, Label label) { checkpoints_.shard_arrived(shard, label); }
  /// The view is not revoked. The agreement stands for good once every slot has recorded it, and
  /// otherwise the next view says whether it does.
  void record(Agreement agreement) { term_.agreed = agreement; }
  void tick();
  [[nodiscard]] Instant deadline() const;

  [[nodiscard]] const SharedView& view() const { return environment_.view; }
  [[nodiscard]] const Checkpoints& checkpoints() const { return checkpoints_; }
  [[nodiscard]] bool revoked() const { return checkpoints_.frozen(); }
  [[nodiscard]] bool has_slot() const {
    return environment_.is_member() && view()->duties[environment_.self.rank.value].slot != no_slot;
  }
  [[nodiscard]] Ending outcome() const { return outcome_; }
  /// The number of the view whose slots have all finished, or 0. It may be one that this process
  /// has never entered.
  [[nodiscard]] std::uint32_t finished_in() const { return finished_in_; }
  /// Whether the team has ended here, and no peer needs this process any more.
  [[nodiscard]] bool may_leave() const;

 private:
  void hear(Rank from, const SweepRequest& request);
  void hear(Rank from, SweepReply reply);
  void hear(Rank from, Revoke revoke);
  void hear(Rank from, const CatchUp& catch_up);
  void hear(Rank from, Hello hello);
  void hear(Rank from, const Ready& ready);
  void hear(Rank from, Confirmed confirmed);
  void hear(Rank from, Ended ended);
  void hear(Rank from, Skipped skipped);
  void hear(Rank from, Probe probe);
  void hear(Rank from, Leaving leaving);
  void hear(Rank from, Released released);
  void hear(Rank /*from*/, Paces paces) { lookout_.hear(std::move(paces)); }
  void hear(Rank from, Alert alert);

  /// For a message from a later view. Returns whether it has led to that view, and is dealt with.
  bool learn_from(Rank from, const Message& message);
  void tell_of_view(Rank rank);
  SweepReply answer(const SweepRequest& request);
  std::optional<Promise> promise();
  [[nodiscard]] std::vector<Rank> main_suspects() const;

  void note_lost_bystander(Rank rank);
  void note_mended_path();
  void ask_for_repairs();
  void announce_leave();
  void release_leavers();
  void release_founders();
  void hand_over_founding();
  [[nodiscard]] std::vector<Rank> staying_members() const;
  /// Whether these members are a quorum without any one of their machines. They are in ascending
  /// order, and include this process.
  [[nodiscard]] bool outlive_any_machine(const std::vector<Rank>& voters) const;
  [[nodiscard]] bool is_leaving() const { return leaves_by_ != never; }
  /// Entering a large view takes time, so `pass_on` can tell others of it first.
  void adopt(SharedView view, const std::function<void()>& pass_on);
  /// Whether the view needs the path between this process and that one.
  [[nodiscard]] bool works_with(Rank other) const;
  void freeze();
  void end(Ending outcome);
  void end(Ending outcome, std::uint32_t finished_in);
  void begin_flood();
  void note_founders_that_leave();
  void drive_proposer();
  [[nodiscard]] bool is_bystander() const;
  [[nodiscard]] bool is_needed() const;
  [[nodiscard]] bool wants_repair() const;
  /// Whether the copies of this view or the next may depend on a path that is avoided.
  [[nodiscard]] bool probes() const { return revoked() || view()->lacks_copies; }
  [[nodiscard]] Instant out_of_patience_at() const;
  [[nodiscard]] Instant hello_due_at() const;
  std::optional<Rank> choose_contact();
  void say_hello();
  void judge_silence();
  void greet_outsiders();

  Environment environment_;
  Checkpoints checkpoints_{environment_};
  Election election_{environment_};
  Proposer proposer_{environment_};
  Relay relay_{environment_};
  FlapDamper flaps_{environment_};
  Lookout lookout_{environment_};
  std::optional<Flood> flood_;
  Ending outcome_ = Ending::running;
  std::uint32_t finished_in_ = 0;
  std::size_t suspect_count_ = 0;
  bool has_been_member_ = false;
  bool has_left_ = false;
  Instant leaves_by_ = never;
  /// A program may have one slot wait for another between their saves, so a pause must end.
  Instant pause_ends_at_ = never;
  std::map<Rank, Token> leavers_;  ///< No failure detector tells of them.
  /// The view in which it first asked for the place that it still lacks, or 0.
  std::uint32_t asked_for_repair_in_ = 0;
  /// The last request from a later view, and its sender. It is answered once that view is known.
  std::optional<std::pair<Rank, Message>> early_;

  // The state of the Paxos acceptor, and all else that lasts for one view.
  struct Term {
    Ballot promised;
    Ballot accepted_in;
    PackedView accepted;
    Agreement agreed;
    /// The bystanders that it has lost since its last promise, and when. One that it had lost
    /// before has answered all the same, and would be in the next view too.
    std::map<Rank, Instant> newly_lost;
    std::vector<bool> suspected_at_promise;
    std::set<Rank> cramped;
    std::set<Rank> released;
    bool saw_fault = false;
    Ending obstacle = Ending::no_quorum;
    Instant waiting_since;
    Instant hello_at;
    Instant hand_over_at;
    PackedView packed;  ///< This view, once somebody has needed it.
    int contacts_tried = 0;
    std::optional<Rank> contact;       ///< The participant that has answered the last hello.
    std::set<Rank> lost_participants;  ///< Since a bystander's last such answer.
  } term_;
};

}  // namespace orrery::team

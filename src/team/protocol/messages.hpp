// What the processes of a team say to each other. Any message may be lost, late or repeated.
#pragma once

#include <variant>

#include "team/protocol/view.hpp"
#include "wire/pace.hpp"

namespace orrery::team {

/// Bytes that a message carries as they are.
using Blob = std::shared_ptr<const std::vector<std::byte>>;
/// A view as `pack` writes it. Speakers and acceptors pass it on and keep it without reading it.
using PackedView = Blob;

struct Ballot {
  std::uint32_t round = 0;  ///< From 1.
  Rank leader;
  friend auto operator<=>(Ballot, Ballot) = default;
};

enum class Phase : std::uint8_t { prepare, accept, decide };

/// A path that has failed again and again, though it may seem sound now.
struct Doubt {
  Rank peer;
  std::uint32_t age_milliseconds = 0;  ///< Of its last failure.
  bool passes_probes = false;          ///< Whether a `Probe` has got there and back since.
};

/// A wish for a new view with better members. One that no view has had the chance to grant is
/// urgent. One that may never be granted, as under a lasting cut, is routine.
enum class Repair : std::uint8_t { none, routine, urgent };

/// What the root of the participants' tree thinks of the machines' speed. The last comes from any
/// slot.
enum class Concern : std::uint8_t { none, suspicion, change, failed_pause };

/// In place of the share of its time that a process has lost in a trial.
inline constexpr wire::Share untried = 0xffff;

/// A process's answer to a prepare. It counts as a vote only if the view names the process.
struct Promise {
  Rank rank;
  Token token;
  Address address;  ///< Of the endpoint that it will use in the next view.
  std::int32_t machine = 0;
  std::int32_t rack = 0;
  std::uint64_t checkpoint_bytes = 0;
  Ballot accepted_in;
  PackedView accepted;
  Checkpoint ready;      ///< The last of which it has held all the shards that it should.
  Checkpoint confirmed;  ///< The last that it knows all participants to have been ready for.
  Agreement agreed;      ///< The last whose result it has recorded.
  std::vector<ShardId> held;
  std::vector<Rank> suspects;     ///< Ranks that it can't reach, at most one of each machine.
  std::vector<Rank> silent;       ///< Those of them on whose machines it reaches no rank at all.
  std::vector<Doubt> unreliable;  ///< Likewise one for each machine.
  std::vector<Rank> cramped;  ///< Members that it has found short of room in this view, itself too.
  bool saw_fault = false;     ///< Whether it has lost touch with any process during this view.
  bool repairs = false;       ///< Whether it has revoked this view for a repair.
  bool is_newcomer = false;   ///< Whether no view has ever named it, as after a restart.
  bool follows_crash = false;     ///< As in its `Identity`.
  bool is_leaving = false;        ///< It votes, but the next view is planned without it.
  wire::Share lost_at_start = 0;  ///< As in its `Identity`.
  /// From a root that has revoked this view for a change: the machines to replace, the worst first,
  /// and those that may stand in, the best first.
  std::vector<std::int32_t> slow;
  std::vector<std::int32_t> sound;
};

/// A process that a request has passed through, and that process's own number for the request.
struct Hop {
  Rank rank;
  std::uint32_t cookie = 0;
};

/// From a leader, down a tree. The receiver answers it, and passes it on to the targets.
struct SweepRequest {
  Phase phase{};
  Ballot ballot;        ///< In a decide, the one whose proposal has been chosen.
  PackedView proposal;  ///< Only in an accept, as its differences from the sender's view.
  Ending obstacle = Ending::no_quorum;  ///< Why the leader's last ballot led to no view.
  std::vector<Rank> targets;
  std::vector<Hop> path;  ///< From the leader to the sender.
};

/// The merged answers of a subtree, on their way back along the request's path.
struct SweepReply {
  Phase phase{};
  Ballot ballot;
  std::vector<Hop> path;  ///< From the leader to the receiver.
  std::vector<Promise> promises;
  std::vector<Rank> acks;   ///< Those who have accepted the proposal, or learnt the decision.
  Ballot refused_for;       ///< The highest ballot that made anybody refuse this one.
  bool is_partial = false;  ///< Whether the sender still waits for further answers.
};

/// Towards the member that should lead: the sender's view has ended, and the sender doesn't lead.
/// From a leaver that leads before the first view, it asks the receiver to take over.
struct Revoke {};

/// To a process that has spoken from an earlier view: the sender's view, whole.
struct CatchUp {
  PackedView view;
};

/// From a process that has no part in the view's work, or has heard of a later view.
struct Hello {
  Token token;
  Repair repair{};  ///< If the next view would give it a vote or work that it lacks.
  wire::Share trial = untried;
};

/// To the parent in the participants' tree: the sender's whole subtree holds its shards.
struct Ready {
  std::uint32_t sequence = 0;
  Label label;
  Repair repair{};
  bool is_paused = false;  ///< Whether all its slots wait in their saves.
};

/// Both ways along that tree: a slot has gone past that step without saving it. So if the
/// checkpoint of that sequence is of that step or an earlier one, it will never be whole.
struct Skipped {
  std::uint64_t sequence = 0;
  std::uint64_t step = 0;
};

/// Tries out a path that has kept failing, whatever the views at its ends. The receiver returns it.
struct Probe {
  std::uint32_t failed_in = 0;  ///< The view of the path's last failure, to tell a stale answer.
  bool is_answer = false;
  Blob padding;  ///< Longer than any packet, as some paths drop only those.
};

/// To the children in that tree, and as the answer to a `Hello`: all participants were ready.
struct Confirmed {
  std::uint32_t sequence = 0;
  /// The sender's longest shard, for which a spare keeps memory ready. Only the hosts use it.
  std::uint32_t shard_mebibytes = 0;
  bool asks_for_trial = false;  ///< Only in the answer to a `Hello`.
};

/// To the parent in that tree: what has been measured since the sender's last.
struct Paces {
  struct Machine {
    Rank speaker;
    wire::Pace pace;
  };
  struct Trial {
    Rank rank;
    wire::Share lost = 0;
  };
  std::vector<Machine> machines;
  std::vector<Trial> trials;
};

/// To the children in that tree, again and again while there is a concern. News of a failed
/// pause goes both ways.
struct Alert {
  Concern concern{};
};

/// To some participants, whatever their view: this process leaves a team that is running.
struct Leaving {
  Token token;
};

/// From the first participant to a spare that is leaving: a quorum remains without it.
struct Released {};

/// Flooded to all ranks: the team has ended.
struct Ended {
  Ending outcome{};
  std::uint32_t finished_in = 0;  ///< The view whose slots have all finished, if any.
  bool is_answer = false;
};

struct Message {
  std::uint32_t view = 0;  ///< The number of the sender's.
  std::variant<SweepRequest, SweepReply, Revoke, CatchUp, Hello, Ready, Confirmed, Ended, Skipped,
               Probe, Leaving, Released, Paces, Alert>
      body;
};

}  // namespace orrery::team

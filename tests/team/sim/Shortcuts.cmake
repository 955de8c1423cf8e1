# Tempting simplifications of the protocol, each of which is unsafe. They are planted in a copy
# of its sources, behind `takes(NAME)`, to show that the simulation notices what they break.

include(${PROJECT_SOURCE_DIR}/cmake/Plant.cmake)
set(planted_folder src/team/protocol)
set(planted_header team/sim/shortcut.hpp)

plant(RestartedMemberVotes "has two successors" member.cpp
      "  term_.waiting_since = term_.hello_at ="
      "  if (TAKEN) environment_.self.token = first_start;\n  term_.waiting_since = term_.hello_at =")
plant(AnyHalfIsAQuorum "has two successors" view.cpp "&& includes_first" "&& (includes_first || TAKEN)")
plant(IgnoreEarlierBallots "has two successors" proposer.cpp "if (!proposal)" "if (!proposal || TAKEN)")
plant(ReadyAfterPromise "before the confirmed step" checkpoints.cpp
      "if (frozen_ || !environment_.is_participant()) return"
      "if ((frozen_ && !TAKEN) || !environment_.is_participant()) return")
plant(BaseIsNewestKnownConfirmed "before the confirmed step" planner.cpp
      "  // A checkpoint to which the slots"
      "  if (TAKEN) {
    for (const auto& [rank, promise] : promises) {
      if (view.names(rank, promise.token) && promise.confirmed.id > least->confirmed.id) least = &promise;
    }
    return least->confirmed;
  }
  // A checkpoint to which the slots")
plant(OneVersionOnly "gave up without cause" checkpoints.cpp
      "  ready_sequence_ = sequence;"
      "  ready_sequence_ = sequence;
  if (TAKEN) drop_unless([&](ShardId shard) { return shard.checkpoint == ready_.id; });")
plant(DropCopiesAtTheNewView "gave up without cause" checkpoints.cpp
      "void Checkpoints::start() {"
      "void Checkpoints::start() {
  if (TAKEN) {
    drop_unless([&](ShardId shard) {
      return std::ranges::count(shards_of(1), shard) > 0 ||
             std::ranges::any_of(view().transfers, [&](const Transfer& transfer) {
               return transfer.shard == shard.slot && transfer.from == environment_.self.rank;
             });
    });
  }")

plant(DecideAdoptsAnyProposal "has two successors" member.cpp "term_.accepted_in >= request->ballot"
      "(term_.accepted_in >= request->ballot || TAKEN)")
plant(SpeakerAcceptsForAll "has two successors" sweep.cpp
      "  std::vector<Rank> speakers = delegate(environment_, std::move(onward), request.targets, false);
  Gathering gathering{answer(),"
      "  SweepReply own = answer();
  std::vector<Rank> targets;
  for (const Rank rank : request.targets) {
    const bool votes_for_it = TAKEN && request.phase == Phase::accept && !own.acks.empty() &&
                              environment_.view->has_member(rank) &&
                              environment_.machine_of(rank) == environment_.machine_of(environment_.self.rank);
    (votes_for_it ? own.acks : targets).push_back(rank);
  }
  std::vector<Rank> speakers = delegate(environment_, std::move(onward), targets, false);
  Gathering gathering{own,")
plant(NewcomerAccepts "has two successors" member.cpp "if (environment_.is_member()) reply.acks"
      "if (environment_.is_member() || TAKEN) reply.acks")
plant(DeadSpeakerSilencesItsMachine "for a speaker's fault" proposer.cpp "insert(promise.silent)"
      "insert(TAKEN ? promise.suspects : promise.silent)")
plant(ChangeWithoutAPause "repeats a step" checkpoints.cpp "&& subtree_is_paused()"
      "&& (subtree_is_paused() || TAKEN)")
plant(ChangeWithoutStrikes "the team flaps" judge.cpp "strike(from, to);" "if (!TAKEN) strike(from, to);")
plant(MoreWorkIsAFault "a sound machine is replaced" judge.cpp "if (laggard.is_fault_of_machine())"
      "if (laggard.is_fault_of_machine() || TAKEN)")
foreach(shortcut ChangeWithoutAPause ChangeWithoutStrikes MoreWorkIsAFault)
  set(options_of_${shortcut} --slow --most-violations 2)
endforeach()
set(options_of_DecideAdoptsAnyProposal --duels --most-violations 2)
set(options_of_SpeakerAcceptsForAll --acceptors --most-violations 4)
set(options_of_NewcomerAccepts --acceptors --most-violations 4)
set(options_of_DeadSpeakerSilencesItsMachine --speakers --most-violations 4)

# This one is in the simulated world, whose copies then take 20 s.
list(APPEND shortcuts DawdleBesideAFailingPath)
set(symptom_of_DawdleBesideAFailingPath "too long to recover from a path that keeps failing")

write_planted_sources()

# Seven tempting simplifications of the protocol, each of which is unsafe. They are planted in a copy
# of its sources, behind `takes(NAME)`, to show that the simulation notices what they break.

# plant(NAME SYMPTOM FILE OLD NEW): replaces OLD with NEW in FILE, where TAKEN says whether the
# shortcut is on. The simulation must then report SYMPTOM.
function(plant name symptom file old new)
  set(original ${PROJECT_SOURCE_DIR}/src/team/protocol/${file})
  set(text "${text_of_${file}}")
  if(NOT text)
    file(READ ${original} text)
    string(PREPEND text "#include \"team/sim/shortcut.hpp\"\n")
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${original})
    set(planted_files ${planted_files} ${file} PARENT_SCOPE)
  endif()
  string(FIND "${text}" "${old}" found)
  if(found EQUAL -1)
    message(FATAL_ERROR "The shortcut ${name} has lost its place in ${original}")
  endif()
  string(REPLACE TAKEN "sim::takes(\"${name}\")" new "${new}")
  string(REPLACE "${old}" "${new}" text "${text}")
  set(text_of_${file} "${text}" PARENT_SCOPE)
  set(symptom_of_${name} "${symptom}" PARENT_SCOPE)
  list(APPEND shortcuts ${name})
  list(REMOVE_DUPLICATES shortcuts)
  set(shortcuts ${shortcuts} PARENT_SCOPE)
endfunction()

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

foreach(file IN LISTS planted_files)
  file(CONFIGURE OUTPUT shortcuts/${file} CONTENT "${text_of_${file}}" @ONLY)
  list(APPEND sources_with_shortcuts ${CMAKE_CURRENT_BINARY_DIR}/shortcuts/${file})
endforeach()

// The calls of orrery/team.h.
#include "orrery/team.h"
#include "orrery/team.hpp"
#include "rank/api/errors.hpp"
#include "rank/c/convert.hpp"

using namespace orrery;
using rank::c::report;
using rank::c::report_handle;

struct orrery_team {
  std::optional<Team> team;
};

struct orrery_generation {
  std::optional<Generation> generation;
  orrery_group group;
  orrery_endpoint endpoint;
};

static_assert(ORRERY_TEAM_TOO_FEW_MEMBERS == static_cast<int>(TeamOutcome::too_few_members));

orrery_team_plan orrery_default_team_plan() {
  const TeamPlan plan;
  return {plan.slots, plan.fewest_slots,     plan.copies,
          plan.rack,  plan.checkpoint_bytes, plan.patience.count()};
}

orrery_cause orrery_team_join(const orrery_team_plan* plan, orrery_team** team,
                              orrery_error* error) {
  const orrery_team_plan given = plan != nullptr ? *plan : orrery_default_team_plan();
  return report_handle(Operation::join, team, error, [&] {
    return Team::join({given.slots, given.fewest_slots, given.copies, given.rack,
                       given.checkpoint_bytes, Timeout{given.patience}});
  });
}

orrery_cause orrery_team_next(orrery_team* team, orrery_generation** generation,
                              orrery_error* error) {
  return report_handle(
      Operation::join, generation, error, [&] { return team->team->next(); },
      [](orrery_generation& fresh, Generation next) {
        fresh.group = {next.group()};
        fresh.endpoint.borrowed = &next.endpoint();
        fresh.generation = std::move(next);
      });
}

orrery_outcome orrery_team_outcome(const orrery_team* team) {
  return static_cast<orrery_outcome>(team->team->outcome());
}

void orrery_team_free(orrery_team* team) {
  delete team;
}

uint32_t orrery_generation_number(const orrery_generation* generation) {
  return generation->generation->number();
}

const orrery_group* orrery_generation_group(const orrery_generation* generation) {
  return &generation->group;
}

const orrery_endpoint* orrery_generation_endpoint(const orrery_generation* generation) {
  return &generation->endpoint;
}

uint64_t orrery_generation_step(const orrery_generation* generation) {
  return generation->generation->step();
}

size_t orrery_generation_shard_count(const orrery_generation* generation) {
  return generation->generation->shards().size();
}

orrery_shard orrery_generation_shard(const orrery_generation* generation, size_t index) {
  const auto shards = generation->generation->shards();
  if (index >= shards.size()) return {.rank = ORRERY_NO_RANK};
  return {shards[index].rank.value, shards[index].bytes.data(), shards[index].bytes.size()};
}

orrery_cause orrery_generation_save(orrery_generation* generation, uint64_t step, const void* state,
                                    size_t length, orrery_error* error) {
  return report(generation->generation->save(step, {state, length}), error);
}

orrery_cause orrery_generation_wants_save(orrery_generation* generation, bool* wanted,
                                          orrery_error* error) {
  if (wanted == nullptr)
    return report(Result<>(rank::error(Operation::group, Cause::bad_buffer)), error);
  return report(generation->generation->wants_save().map([&](bool all) { *wanted = all; }), error);
}

uint64_t orrery_generation_confirmed(const orrery_generation* generation) {
  return generation->generation->confirmed();
}

uint64_t orrery_generation_on_disk(const orrery_generation* generation) {
  return generation->generation->on_disk();
}

orrery_cause orrery_generation_agree(orrery_generation* generation, uint64_t* bits,
                                     orrery_error* error) {
  if (bits == nullptr)
    return report(Result<>(rank::error(Operation::group, Cause::bad_buffer)), error);
  return report(generation->generation->agree(*bits).map([&](std::uint64_t all) { *bits = all; }),
                error);
}

void orrery_generation_revoke(orrery_generation* generation) {
  generation->generation->revoke();
}

orrery_cause orrery_generation_finish(orrery_generation* generation, orrery_error* error) {
  return report(generation->generation->finish(), error);
}

void orrery_generation_free(orrery_generation* generation) {
  delete generation;
}

/* A job that outlives its machines, for C. team.hpp has the contract of each call, and orrery.h the
 * conventions. */
#ifndef ORRERY_TEAM_H
#define ORRERY_TEAM_H

#include "orrery/orrery.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct orrery_team orrery_team;
typedef struct orrery_generation orrery_generation;

/* Start from orrery_default_team_plan(). */
typedef struct orrery_team_plan {
  int32_t slots;
  int32_t fewest_slots;
  int32_t copies;
  int32_t rack;
  uint64_t checkpoint_bytes;
  int64_t patience;
} orrery_team_plan;

typedef enum orrery_outcome {
  ORRERY_TEAM_RUNNING,
  ORRERY_TEAM_FINISHED,
  ORRERY_TEAM_NO_PROGRESS,
  ORRERY_TEAM_NO_QUORUM,
  ORRERY_TEAM_CHECKPOINT_LOST,
  ORRERY_TEAM_TOO_FEW_MEMBERS,
} orrery_outcome;

typedef struct orrery_shard {
  int32_t rank;
  const void* bytes;
  size_t length;
} orrery_shard;

orrery_team_plan orrery_default_team_plan(void);
orrery_cause orrery_team_join(const orrery_team_plan* plan, orrery_team** team,
                              orrery_error* error);
orrery_cause orrery_team_next(orrery_team* team, orrery_generation** generation,
                              orrery_error* error);
orrery_outcome orrery_team_outcome(const orrery_team* team);
void orrery_team_free(orrery_team* team);

uint32_t orrery_generation_number(const orrery_generation* generation);
/* These two belong to the generation, and are freed with it. */
const orrery_group* orrery_generation_group(const orrery_generation* generation);
const orrery_endpoint* orrery_generation_endpoint(const orrery_generation* generation);
uint64_t orrery_generation_step(const orrery_generation* generation);
size_t orrery_generation_shard_count(const orrery_generation* generation);
/* An index past the count gives an empty shard of ORRERY_NO_RANK. */
orrery_shard orrery_generation_shard(const orrery_generation* generation, size_t index);
orrery_cause orrery_generation_save(orrery_generation* generation, uint64_t step, const void* state,
                                    size_t length, orrery_error* error);
orrery_cause orrery_generation_wants_save(orrery_generation* generation, bool* wanted,
                                          orrery_error* error);
uint64_t orrery_generation_confirmed(const orrery_generation* generation);
uint64_t orrery_generation_on_disk(const orrery_generation* generation);
/* Replaces `*bits` with the result, if it succeeds. */
orrery_cause orrery_generation_agree(orrery_generation* generation, uint64_t* bits,
                                     orrery_error* error);
void orrery_generation_revoke(orrery_generation* generation);
orrery_cause orrery_generation_finish(orrery_generation* generation, orrery_error* error);
/* Revokes it, if that has not been done. */
void orrery_generation_free(orrery_generation* generation);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif

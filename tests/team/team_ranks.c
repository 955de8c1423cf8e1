/* Counts to 30 with the C interface, while rank 1 revokes its generation once on the way. */
#include <orrery/team.h>
#include <stdio.h>
#include <string.h>

static orrery_cause attempt(orrery_generation* generation, orrery_error* error) {
  const orrery_group* group = orrery_generation_group(generation);
  const uint64_t first = orrery_generation_step(generation);
  uint64_t count = 0;
  if (orrery_generation_shard_count(generation) > 0) {
    memcpy(&count, orrery_generation_shard(generation, 0).bytes, sizeof(count));
  }
  for (uint64_t step = first + 1; step <= 30; ++step) {
    ++count;
    if (first == 0 && step == 20 && orrery_rank(group) == 1) {
      orrery_generation_revoke(generation);
    }
    orrery_cause cause = orrery_barrier(group, error);
    if (cause == ORRERY_OK) {
      cause = orrery_generation_save(generation, step, &count, sizeof(count), error);
    }
    if (cause != ORRERY_OK) return cause;
  }
  uint64_t bits = ~(UINT64_C(1) << orrery_rank(group));
  if (orrery_generation_agree(generation, &bits, error) != ORRERY_OK) return error->cause;
  if (bits != ~UINT64_C(7)) count = 0;
  orrery_statistics statistics;
  const orrery_endpoint* endpoint = orrery_generation_endpoint(generation);
  if (orrery_endpoint_statistics(endpoint, &statistics, error) != ORRERY_OK) return error->cause;
  printf("counted to %d from %d in generation %d, with %d confirmed\n", (int)count, (int)first,
         (int)orrery_generation_number(generation), (int)orrery_generation_confirmed(generation));
  const orrery_cause cause = orrery_generation_finish(generation, error);
  const int on_disk = (int)orrery_generation_on_disk(generation);
  if (on_disk > 0) printf("step %d is on disk\n", on_disk);
  return cause;
}

int main(void) {
  orrery_team_plan plan = orrery_default_team_plan();
  plan.copies = 2;
  orrery_team* team = NULL;
  orrery_error error;
  if (orrery_team_join(&plan, &team, &error) != ORRERY_OK) return 2;
  orrery_generation* generation = NULL;
  while (orrery_team_next(team, &generation, &error) == ORRERY_OK) {
    attempt(generation, &error);
    orrery_generation_free(generation);
  }
  const int status = orrery_team_outcome(team) == ORRERY_TEAM_FINISHED ? 0 : 1;
  orrery_team_free(team);
  return status;
}

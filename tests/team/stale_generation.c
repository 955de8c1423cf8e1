/* Keeps its first generation while the team goes on, and prints what that one then answers. */
#include <orrery/team.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

/* The child frees the handles that it has inherited. */
static int status_of_a_child(orrery_team* team, orrery_generation* generation) {
  const pid_t child = fork();
  if (child == 0) {
    alarm(30);
    orrery_generation_free(generation);
    orrery_team_free(team);
    _exit(0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  return status;
}

static orrery_cause save_up_to(orrery_generation* generation, uint64_t last) {
  orrery_cause cause = ORRERY_OK;
  for (uint64_t step = orrery_generation_step(generation) + 1; step <= last && cause == ORRERY_OK;
       ++step) {
    cause = orrery_generation_save(generation, step, &step, sizeof(step), NULL);
  }
  return cause;
}

int main(void) {
  static const char too_long[2000];
  orrery_team_plan plan = orrery_default_team_plan();
  plan.checkpoint_bytes = sizeof(too_long) / 2;
  orrery_team* team = NULL;
  orrery_generation* stale = NULL;
  if (orrery_team_join(&plan, &team, NULL) != ORRERY_OK) return 2;
  if (orrery_team_next(team, &stale, NULL) != ORRERY_OK) return 2;
  save_up_to(stale, 5);

  /* One generation saves further steps, and the next finishes without a save. */
  orrery_generation* later = NULL;
  while (orrery_team_next(team, &later, NULL) == ORRERY_OK) {
    if (orrery_generation_step(later) <= 5) {
      save_up_to(later, 15);
    } else if (orrery_generation_finish(later, NULL) == ORRERY_OK) {
      printf("shards after the finish: %zu\n", orrery_generation_shard_count(later));
    }
    orrery_generation_free(later);
  }

  uint64_t bits = 1;
  printf("confirmed: %d\n", (int)orrery_generation_confirmed(stale));
  printf("save is revoked: %d\n", orrery_generation_save(stale, 20, too_long, sizeof(too_long),
                                                         NULL) == ORRERY_GROUP_BROKEN);
  printf("agree is revoked: %d\n",
         orrery_generation_agree(stale, &bits, NULL) == ORRERY_GROUP_BROKEN);
  bool wanted = false;
  printf("asking is revoked: %d\n",
         orrery_generation_wants_save(stale, &wanted, NULL) == ORRERY_GROUP_BROKEN);
  printf("finish is revoked: %d\n", orrery_generation_finish(stale, NULL) == ORRERY_GROUP_BROKEN);
  fflush(stdout);
  printf("child: %d\n", status_of_a_child(team, stale));
  orrery_generation_free(stale);
  orrery_team_free(team);
  return 0;
}

// Rank 0 claims a message of rank 1, and asks for it while rank 1 is stopped, and again when it is
// back.
#include <orrery/orrery.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static const int64_t second = 1000000000;

static void await(const orrery_endpoint* job, orrery_change change) {
  for (orrery_event event; orrery_next_event(job, 20 * second, &event);) {
    orrery_acknowledge(job, &event);
    if (event.rank == 1 && event.change == change) return;
  }
  puts("cannot run: an event did not come");
  exit(0);
}

int main(void) {
  orrery_endpoint* job;
  if (orrery_join(&job, NULL)) return 1;
  const orrery_group* world = orrery_world(job);
  int process = getpid(), message = 42;
  if (orrery_rank(world) == 1) {
    if (orrery_finish(orrery_send(world, 0, 1, &message, sizeof message, NULL), NULL, NULL))
      return 1;
    orrery_finish(orrery_send(world, 0, 0, &process, sizeof process, NULL), NULL, NULL);
    for (orrery_event event; access("done", F_OK);) {
      if (orrery_next_event(job, second / 100, &event)) orrery_acknowledge(job, &event);
    }
    return orrery_endpoint_free(job), 0;
  }
  orrery_claim* claim;
  message = 0;
  if (orrery_finish(orrery_receive(world, 1, 0, 0, &process, sizeof process), NULL, NULL)) return 1;
  if (orrery_probe_and_claim(world, 1, 1, 0, second, &claim, NULL, NULL)) return 1;
  if (!getenv("CONTROL")) kill(process, SIGSTOP), await(job, ORRERY_CHANGE_LOST);
  if (orrery_finish(orrery_claim_receive(claim, &message, sizeof message), NULL, NULL)) {
    kill(process, SIGCONT), await(job, ORRERY_CHANGE_RESUMED);
    orrery_request* again = orrery_claim_receive(claim, &message, sizeof message);
    orrery_wait(again, 3 * second, NULL, NULL);
    orrery_request_free(again);
  }
  orrery_claim_free(claim);
  kill(process, SIGCONT);
  puts(message == 42 ? "held"
                     : "the message is gone, though its send succeeded and its sender has resumed");
  fclose(fopen("done", "w"));
  orrery_endpoint_free(job);
}

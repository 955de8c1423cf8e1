/* Each rank greets the next one round a circle.
 *
 *     orrery run --machines 2 --ranks-per-machine 2 -- hello_c
 */
#include <orrery/orrery.h>
#include <stdio.h>
#include <string.h>

static int fail(const orrery_error* error) {
  fprintf(stderr, "%s\n", error->message);
  return 1;
}

int main(void) {
  orrery_error error;
  orrery_endpoint* job;
  if (orrery_join(&job, &error)) return fail(&error);
  const orrery_group* world = orrery_world(job);
  const int self = orrery_rank(world);
  const int next = (self + 1) % orrery_size(world);

  char greeting[64];
  char inbox[64] = "";
  snprintf(greeting, sizeof greeting, "hello from rank %d", self);
  orrery_request* out = orrery_send(world, next, 7, greeting, strlen(greeting), NULL);
  orrery_request* in = orrery_receive(world, ORRERY_ANY_SOURCE, 7, 0, inbox, sizeof inbox);
  /* Both go ahead by themselves. This is the place to compute. */
  orrery_completion got;
  if (orrery_finish(out, NULL, &error) || orrery_finish(in, &got, &error)) return fail(&error);

  printf("rank %d heard \"%s\" (%s)\n", self, inbox, orrery_protocol_name(got.protocol));
  orrery_endpoint_free(job);
  return 0;
}

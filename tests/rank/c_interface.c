/* Every function of orrery.h and layout.h, called from C by each rank of a job. */
#include <orrery/layout.h>
#include <orrery/orrery.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static orrery_error error;
static orrery_endpoint* job;
static const orrery_group* world;
static int self, size, next, previous;

static void check(bool holds, const char* what, int line) {
  if (holds) return;
  fprintf(stderr, "rank %d, line %d: %s (last error: %s)\n", self, line, what, error.message);
  _Exit(1);
}
#define CHECK(condition) check(condition, #condition, __LINE__)
#define MUST(call) CHECK((call) == ORRERY_OK)

static void test_messages(void) {
  const orrery_send_options options = {.immediate = 42, .protocol = ORRERY_PROTOCOL_PIPELINE};
  int got = -1;
  orrery_request* requests[3] = {
      NULL, orrery_receive(world, ORRERY_ANY_SOURCE, 0x100, 0xff, &got, sizeof got), NULL};
  CHECK(!orrery_test(requests[1]) && !orrery_refused(requests[1]));
  CHECK(orrery_wait(requests[1], 1000, NULL, NULL) == ORRERY_TIMED_OUT);
  MUST(orrery_barrier(world, &error));
  requests[2] = orrery_send_synchronous(world, next, 0x123, &self, sizeof self, &options);
  size_t index = 0;
  MUST(orrery_wait_any(requests, 2, ORRERY_FOREVER, &index, &error));
  CHECK(index == 1 && got == previous);
  MUST(orrery_wait_all(requests, 3, ORRERY_FOREVER, &error));

  orrery_completion done;
  MUST(orrery_wait(requests[1], 0, &done, &error));
  CHECK(done.peer == previous && done.tag == 0x123 && done.length == sizeof got);
  CHECK(done.immediate == 42 && strcmp(orrery_protocol_name(done.protocol), "pipeline") == 0);
  uint64_t cookie = 0;
  orrery_announce(requests[2], 7);
  CHECK(orrery_take_finished(job, &cookie, 1, 0) == 1 && cookie == 7);
  for (index = 0; index < 3; ++index) orrery_request_free(requests[index]);
}

static void test_probes(void) {
  MUST(orrery_send_buffered(world, next, 1, "first", 6, NULL, &error));
  MUST(orrery_send_buffered(world, next, 1, "second", 7, NULL, &error));
  MUST(orrery_finish(orrery_send(world, next, 1, "third", 6, NULL), NULL, &error));
  MUST(orrery_flush(job, ORRERY_FOREVER, &error));

  orrery_completion found;
  orrery_claim* claims[2];
  MUST(orrery_finish(orrery_start_probe(world, previous, 1, 0), &found, &error));
  CHECK(found.length == 6);
  MUST(orrery_probe(world, previous, 0, ORRERY_ANY_TAG, ORRERY_FOREVER, &found, &error));
  CHECK(found.length == 6);
  MUST(orrery_probe_and_claim(world, previous, 1, 0, 0, &claims[0], NULL, &error));
  MUST(orrery_probe_and_claim(world, previous, 1, 0, ORRERY_FOREVER, &claims[1], &found, &error));
  CHECK(found.length == 7);
  char text[8] = "";
  orrery_claim_free(claims[0]);
  MUST(orrery_finish(orrery_receive_claimed(claims[1], text, sizeof text), NULL, &error));
  CHECK(strcmp(text, "second") == 0);

  CHECK(orrery_finish(orrery_receive(world, previous, 1, 0, text, 2), NULL, &error) ==
        ORRERY_TRUNCATED);
  CHECK(error.peer == previous && error.matched.length == 6 && strcmp(text, "thcond") == 0);
}

static void test_errors(void) {
  orrery_request* refused = orrery_send(world, 99, 1, NULL, 0, NULL);
  CHECK(orrery_refused(refused));
  orrery_request_free(refused);
  CHECK(orrery_finish(orrery_send(world, 99, 1, NULL, 0, NULL), NULL, &error) == ORRERY_BAD_RANK);
  CHECK(strcmp(error.message, "send to rank 99 failed: the group has no such rank") == 0);
  CHECK(strcmp(orrery_operation_name(error.operation), "send") == 0);
  CHECK(strcmp(orrery_cause_name(error.cause), "bad_rank") == 0);
  const orrery_send_options wraps = {.protocol = (orrery_protocol)257};
  CHECK(orrery_send_buffered(world, self, 1, NULL, 0, &wraps, NULL) == ORRERY_BAD_ARGUMENT);
  CHECK(orrery_wait(NULL, 0, NULL, NULL) == ORRERY_BAD_ARGUMENT);

  orrery_request* request = orrery_receive(world, self, 9, 0, NULL, 0);
  orrery_cancel(request);
  CHECK(orrery_finish(request, NULL, NULL) == ORRERY_CANCELLED);
}

static void test_absurd_counts(void) {
  int64_t values[2] = {1, 1};
  const orrery_address address = orrery_endpoint_address(job);
  const int32_t rank = 0;
  orrery_request* none = NULL;
  orrery_group* made = NULL;
  /* Times eight, the first is 8 again. */
  const size_t counts[] = {SIZE_MAX / 8 + 2, SIZE_MAX, (size_t)1 << 50};
  for (size_t index = 0; index < 3; ++index) {
    const size_t count = counts[index];
    CHECK(orrery_allreduce(world, values, count, ORRERY_INT64, ORRERY_SUM, NULL) ==
          ORRERY_BAD_BUFFER);
    CHECK(orrery_allgather(world, values, count, values, NULL) == ORRERY_BAD_BUFFER);
    CHECK(orrery_group_create(job, 1, &address, count, &made, NULL) == ORRERY_BAD_ARGUMENT);
    CHECK(orrery_subgroup(world, 1, &rank, count, &made, NULL) == ORRERY_BAD_ARGUMENT);
    CHECK(orrery_group_add(world, &address, count, NULL, NULL) == ORRERY_BAD_ARGUMENT);
    CHECK(orrery_wait_any(&none, count, 0, NULL, NULL) == ORRERY_BAD_ARGUMENT);
    CHECK(orrery_wait_all(&none, count, 0, NULL) == ORRERY_BAD_ARGUMENT);
  }
}

static uint64_t found_by(orrery_request* request) {
  orrery_completion done;
  MUST(orrery_finish(request, &done, &error));
  return done.immediate;
}

static void test_one_sided(void) {
  orrery_allocation* memory;
  orrery_region* region;
  MUST(orrery_allocate(8, &memory, &error));
  uint64_t* word = orrery_allocation_bytes(memory);
  MUST(orrery_expose(job, word, 8, ORRERY_ACCESS_READ_WRITE, &region, &error));
  const uint64_t key = orrery_region_key(region);
  uint64_t keys[8];
  MUST(orrery_allgather(world, &key, sizeof key, keys, &error));

  const orrery_remote place = {.owner = next, .key = keys[next]};
  uint64_t value = 10;
  found_by(orrery_write(world, place, &value, sizeof value));
  CHECK(found_by(orrery_fetch_add(world, place, 5, ORRERY_BITS64)) == 10);
  CHECK(found_by(orrery_swap(world, place, 20, ORRERY_BITS32)) == 15);
  CHECK(found_by(orrery_compare_swap(world, place, 20, 30, ORRERY_BITS64)) == 20);
  found_by(orrery_store(world, place, 25, ORRERY_BITS32));
  found_by(orrery_accumulate(world, place, 5, ORRERY_BITS64));
  CHECK(found_by(orrery_load(world, place, ORRERY_BITS64)) == 30);
  found_by(orrery_read(world, place, &value, sizeof value));
  MUST(orrery_barrier(world, &error));
  CHECK(value == 30 && *word == 30);
  orrery_withdraw(region);
  orrery_allocation_free(memory);
}

static void test_groups(void) {
  orrery_group* copy;
  MUST(orrery_group_with_context(world, 5, &copy, &error));
  double values[2] = {self, 1};
  MUST(orrery_allreduce(copy, values, 2, ORRERY_FLOAT64, ORRERY_SUM, &error));
  CHECK(orrery_context(copy) == 5 && 2 * values[0] == size * (size - 1) && values[1] == size);
  orrery_group* alone;
  MUST(orrery_subgroup(copy, 6, &self, 1, &alone, &error));
  CHECK(orrery_rank(alone) == 0 && orrery_size(alone) == 1);
  orrery_group_free(copy);
  orrery_group_free(alone);

  orrery_endpoint* second;
  MUST(orrery_open(&second, &error));
  CHECK(orrery_world(second) == NULL);
  CHECK(orrery_endpoint_incarnation(second) != orrery_endpoint_incarnation(job));
  const orrery_address own = orrery_endpoint_address(second);
  orrery_address all[8];
  MUST(orrery_allgather(world, &own, sizeof own, all, &error));
  orrery_group* seconds;
  int32_t first = 0;
  MUST(orrery_group_create(second, 1, all, 1, &seconds, &error));
  MUST(orrery_group_add(seconds, all + 1, size - 1, &first, &error));
  CHECK(first == 1 && orrery_rank(seconds) == self);
  int root = self;
  MUST(orrery_broadcast(seconds, size - 1, &root, sizeof root, &error));
  CHECK(root == size - 1);
  MUST(orrery_barrier(world, &error));
  orrery_endpoint_free(second);
  orrery_group_free(seconds);
}

static void keep_upper(const void* lower, const void* upper, void* result, size_t count,
                       void* state) {
  (void)lower;
  (void)state;
  memmove(result, upper, count * sizeof(int));
}

#define FINISH(request) MUST(orrery_finish(request, NULL, &error))

static void test_reductions(void) {
  const orrery_operator sum = {.element = ORRERY_INT32, .reduction = ORRERY_SUM};
  const orrery_operator last = {.function = keep_upper, .width = sizeof(int)};
  const int values[8] = {1, 2, 3, 4, 5, 6, 7, 8};
  int result = 0;
  FINISH(orrery_start_exclusive_scan(world, values, &result, 1, sum));
  CHECK(result == self);
  // Rank 0 needs no buffer for a result, at any length, and with or without a segment.
  static int terms[300000];
  for (size_t round = 0; round < 60; ++round) {
    const size_t count = (size_t[]){1, 5000, 300000}[round % 3];
    terms[count - 1] = 1;
    FINISH(orrery_start_exclusive_scan(world, terms, self == 0 ? NULL : terms, count, sum));
    CHECK(terms[count - 1] == (self == 0 ? 1 : self));
  }
  FINISH(orrery_start_scan(world, values, &result, 1, sum));
  CHECK(result == self + 1);
  FINISH(orrery_start_reduce(world, 0, values, self == 0 ? &result : NULL, 1, sum));
  CHECK(self != 0 || result == size);
  FINISH(orrery_start_reduce_scatter(world, values, &result, 1, sum));
  CHECK(result == size * (self + 1));
  FINISH(orrery_start_allreduce(world, &self, &result, 1, last));
  CHECK(result == size - 1);
  orrery_part parts[8] = {{0, 0}};
  parts[size - 1].length = sizeof result;
  FINISH(orrery_start_reduce_scatterv(world, values, sizeof values, parts, &result,
                                      parts[self].length, sum));
  CHECK(result == (self == size - 1 ? size : size - 1));
}

static void test_blocks(void) {
  int all[8] = {0};
  int swapped[8] = {0};
  int mine = -1;
  orrery_part backwards[8];
  for (int rank = 0; rank < size; ++rank)
    backwards[rank] = (orrery_part){(size - 1 - rank) * sizeof mine, sizeof mine};
  FINISH(orrery_start_gather(world, 0, &self, sizeof self, all));
  FINISH(orrery_start_scatterv(world, 0, all, sizeof all, self == 0 ? backwards : NULL, &mine,
                               sizeof mine));
  CHECK(mine == size - 1 - self);
  FINISH(orrery_start_gatherv(world, 0, &next, sizeof next, all, sizeof all, backwards));
  FINISH(orrery_start_scatter(world, 0, all, &mine, sizeof mine));
  CHECK(mine == (size - self) % size);
  FINISH(orrery_start_allgatherv(world, &self, sizeof self, all, sizeof all, backwards));
  FINISH(orrery_start_alltoall(world, all, swapped, sizeof mine));
  CHECK(swapped[next] == size - 1 - self);
  FINISH(orrery_start_alltoallv(world, all, sizeof all, backwards, swapped, sizeof swapped,
                                backwards));
  CHECK(swapped[next] == self);
  CHECK(orrery_finish(orrery_start_allgatherv(world, &self, sizeof self, all, sizeof all, NULL),
                      NULL, NULL) == ORRERY_BAD_ARGUMENT);
}

static void test_sparse_exchange_in_a_split_group(void) {
  orrery_group* copy;
  orrery_group* reversed;
  orrery_parcels* incoming;
  MUST(orrery_group_duplicate(world, &copy, &error));
  MUST(orrery_group_split(copy, 0, -self, &reversed, &error));
  MUST(orrery_parcels_create(&incoming, &error));
  const orrery_parcel outgoing = {0, &self, sizeof self};
  FINISH(orrery_start_sparse_exchange(reversed, &outgoing, 1, incoming));
  CHECK((int)orrery_parcels_count(incoming) == (self == size - 1 ? size : 0));
  for (int index = 0; self == size - 1 && index < size; ++index) {
    const orrery_parcel parcel = orrery_parcels_at(incoming, index);
    CHECK(parcel.peer == index && *(const int*)parcel.data == size - 1 - index);
  }
  CHECK(orrery_parcels_at(incoming, size).peer == ORRERY_NO_RANK);
  orrery_parcels_free(incoming);
  orrery_group_free(reversed);
  orrery_group_free(copy);
}

static void test_strided_access(const orrery_layout* even, const orrery_layout* odd) {
  char exposed[] = "......";
  char got[] = "------";
  orrery_region* region = NULL;
  MUST(orrery_expose(job, exposed, 6, ORRERY_ACCESS_READ_WRITE, &region, &error));
  const orrery_remote start = {self, orrery_region_key(region), 0};
  const orrery_remote last = {self, start.key, 5};
  MUST(orrery_finish(orrery_write_strided(world, start, NULL, "abcdef", 6, odd), NULL, &error));
  MUST(orrery_finish(orrery_write_strided(world, start, even, "ABCDEF", 6, odd), NULL, &error));
  MUST(
      orrery_finish(orrery_write_many(world, &(orrery_write_item){last, "!", 1}, 1), NULL, &error));
  CHECK(strcmp(exposed, "BdD.F!") == 0);
  MUST(orrery_finish(orrery_read_strided(world, start, odd, got, 6, even), NULL, &error));
  MUST(orrery_finish(orrery_read_strided(world, start, NULL, got, 6, odd), NULL, &error));
  CHECK(strcmp(got, "dB.d!D") == 0);
  const orrery_read_item reads[] = {{last, got, 1}, {start, got + 1, 5}};
  MUST(orrery_finish(orrery_read_many(world, reads, 2), NULL, &error));
  CHECK(strcmp(got, "!BdD.F") == 0);
  CHECK(orrery_finish(orrery_read_many(world, reads, SIZE_MAX), NULL, NULL) == ORRERY_BAD_ARGUMENT);
  orrery_withdraw(region);
}

static void test_layouts(void) {
  orrery_layout *even = NULL, *odd = NULL, *swapped = NULL, *pairs = NULL;
  CHECK(orrery_layout_strided(3, 1, -2, 0, &even, &error) == ORRERY_BAD_ARGUMENT);
  CHECK(orrery_layout_listed(NULL, 2, &even, &error) == ORRERY_BAD_ARGUMENT);
  MUST(orrery_layout_strided(3, 1, 2, 0, &even, &error));
  MUST(orrery_layout_subarray(1, (orrery_axis[]){{3, 0, 3}, {2, 1, 1}}, 2, &odd, &error));
  MUST(orrery_layout_listed((orrery_block[]){{1, 1}, {0, 1}}, 2, &swapped, &error));
  MUST(orrery_layout_repeated(swapped, 2, 4, &pairs, &error));
  orrery_layout_free(swapped);
  CHECK(orrery_layout_size(pairs) == 4 && orrery_layout_extent(pairs) == 6);

  char got[] = "------";
  MUST(orrery_send_buffered_strided(world, next, 1, "abcdef", 6, even, NULL, &error));
  orrery_request* sends[] = {
      orrery_send_strided(world, next, 1, "ABCDEF", 6, odd, NULL),
      orrery_send_synchronous_strided(world, next, 1, "123456", 6, even, NULL)};
  MUST(orrery_finish(orrery_receive_strided(world, previous, 1, 0, got, 6, odd), NULL, &error));
  MUST(orrery_finish(orrery_receive_strided(world, previous, 1, 0, got, 6, even), NULL, &error));
  CHECK(strcmp(got, "BaDcFe") == 0);
  orrery_claim* claim = NULL;
  MUST(orrery_probe_and_claim(world, previous, 1, 0, ORRERY_FOREVER, &claim, NULL, &error));
  MUST(orrery_finish(orrery_claim_receive_strided(claim, got, 6, pairs), NULL, &error));
  CHECK(strcmp(got, "31DcF5") == 0);
  orrery_claim_free(claim);
  for (int index = 0; index < 2; ++index) MUST(orrery_finish(sends[index], NULL, &error));

  test_strided_access(even, odd);
  orrery_layout_free(even);
  orrery_layout_free(odd);
  orrery_layout_free(pairs);
}

static void test_events(void) {
  if (self == 0) _Exit(0);
  orrery_event event;
  CHECK(orrery_next_event(job, ORRERY_FOREVER, &event));
  CHECK(event.change == ORRERY_CHANGE_LOST && event.cause == ORRERY_PEER_DIED);
  CHECK(event.rank == 0 && orrery_rank_of(world, &event) == 0);
  CHECK(orrery_probe(world, ORRERY_ANY_SOURCE, 1, 0, 1000000, NULL, &error) == ORRERY_PEER_DIED);
  (self == 1 ? orrery_acknowledge : orrery_give_up)(job, &event);
  CHECK(orrery_probe(world, ORRERY_ANY_SOURCE, 1, 0, 1000000, NULL, &error) == ORRERY_NO_MESSAGE);
}

static void test_stop_receiving(void) {
  orrery_request* unmatched = orrery_receive(world, self, 0x999, 0, NULL, 0);
  orrery_sleep_in_waits();
  MUST(orrery_barrier(world, &error));
  MUST(orrery_stop_receiving(job, &error));
  CHECK(orrery_finish(unmatched, NULL, NULL) == ORRERY_CLOSED);
}

int main(int count, char** arguments) {
  MUST(orrery_join(&job, &error));
  world = orrery_world(job);
  self = orrery_rank(world);
  size = orrery_size(world);
  next = (self + 1) % size;
  previous = (self + size - 1) % size;
  CHECK(size <= 8 && !orrery_restarted(job));
  CHECK(orrery_machine_count(job) == size && orrery_machine_of(job, self) == self);

  if (count > 1 && strcmp(arguments[1], "lose-a-rank") == 0) {
    test_events();
  } else {
    test_messages();
    test_probes();
    test_errors();
    test_absurd_counts();
    test_one_sided();
    test_groups();
    orrery_statistics statistics;
    MUST(orrery_endpoint_statistics(job, &statistics, &error));
    CHECK(statistics.pipeline_messages == 1 && statistics.agent_process != 0);
    test_reductions();
    test_blocks();
    test_sparse_exchange_in_a_split_group();
    test_layouts();
    test_stop_receiving();
  }
  MUST(orrery_leave(job, &error));
  orrery_endpoint_free(job);
  return 0;
}

/* Orrery for C. orrery.hpp has the contract of each call. Only its `never_heard` has no
 * counterpart here.
 *
 * A call that can fail returns its cause, which is ORRERY_OK if it didn't, and only then fills its
 * results. Pointers to an orrery_error, an orrery_completion or options may always be NULL. Each
 * handle has one function that frees it and accepts NULL. Handles may be freed in any order.
 */
#ifndef ORRERY_ORRERY_H
#define ORRERY_ORRERY_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

#define ORRERY_ANY_SOURCE (-1)
#define ORRERY_NO_RANK (-2)
/* As the bits of a tag to ignore. */
#define ORRERY_ANY_TAG UINT64_MAX
/* Timeouts are in nanoseconds. */
#define ORRERY_FOREVER INT64_MAX

typedef enum orrery_cause {
  ORRERY_OK,
  ORRERY_BAD_ARGUMENT,
  ORRERY_BAD_SETTING,
  ORRERY_BAD_RANK,
  ORRERY_BAD_BUFFER,
  ORRERY_BAD_KEY,
  ORRERY_OUT_OF_BOUNDS,
  ORRERY_ACCESS_DENIED,
  ORRERY_TRUNCATED,
  ORRERY_CANCELLED,
  ORRERY_TIMED_OUT,
  ORRERY_NO_MESSAGE,
  ORRERY_TRY_AGAIN,
  ORRERY_PIN_LIMIT,
  ORRERY_ENVELOPE_LIMIT,
  ORRERY_MESSAGE_WITHDRAWN,
  ORRERY_PEER_LEFT,
  ORRERY_PEER_DIED,
  ORRERY_PEER_STOPPED,
  ORRERY_PEER_UNREACHABLE,
  ORRERY_PEER_RETURNED,
  ORRERY_SELF_STOPPED,
  ORRERY_AGENT_LOST,
  ORRERY_GROUP_BROKEN,
  ORRERY_CLOSED,
  ORRERY_SYSTEM,
} orrery_cause;

typedef enum orrery_operation {
  ORRERY_OPERATION_JOIN,
  ORRERY_OPERATION_LEAVE,
  ORRERY_OPERATION_SEND,
  ORRERY_OPERATION_RECEIVE,
  ORRERY_OPERATION_PROBE,
  ORRERY_OPERATION_FLUSH,
  ORRERY_OPERATION_WAIT,
  ORRERY_OPERATION_EXPOSE,
  ORRERY_OPERATION_WITHDRAW,
  ORRERY_OPERATION_ALLOCATE,
  ORRERY_OPERATION_READ,
  ORRERY_OPERATION_WRITE,
  ORRERY_OPERATION_ATOMIC,
  ORRERY_OPERATION_GROUP,
  ORRERY_OPERATION_ACKNOWLEDGE,
  ORRERY_OPERATION_STATISTICS,
  ORRERY_OPERATION_BARRIER,
  ORRERY_OPERATION_BROADCAST,
  ORRERY_OPERATION_ALLGATHER,
  ORRERY_OPERATION_ALLREDUCE,
  ORRERY_OPERATION_REDUCE,
  ORRERY_OPERATION_GATHER,
  ORRERY_OPERATION_SCATTER,
  ORRERY_OPERATION_ALLTOALL,
  ORRERY_OPERATION_REDUCE_SCATTER,
  ORRERY_OPERATION_SCAN,
  ORRERY_OPERATION_EXCLUSIVE_SCAN,
  ORRERY_OPERATION_SPARSE_EXCHANGE,
} orrery_operation;

typedef enum orrery_protocol {
  ORRERY_PROTOCOL_AUTOMATIC,
  ORRERY_PROTOCOL_EAGER,
  ORRERY_PROTOCOL_PULL,
  ORRERY_PROTOCOL_PIPELINE,
} orrery_protocol;

typedef enum orrery_access {
  ORRERY_ACCESS_READ = 1,
  ORRERY_ACCESS_WRITE = 2,
  ORRERY_ACCESS_READ_WRITE = 3,
} orrery_access;

typedef enum orrery_width { ORRERY_BITS32 = 4, ORRERY_BITS64 = 8 } orrery_width;

typedef enum orrery_reduction {
  ORRERY_SUM,
  ORRERY_MINIMUM,
  ORRERY_MAXIMUM,
  ORRERY_PRODUCT,
  /* For these two, a value is a struct of the element and an int64_t, its location. */
  ORRERY_MINIMUM_LOCATION,
  ORRERY_MAXIMUM_LOCATION,
  /* From 8 up, they take integers only. */
  ORRERY_LOGICAL_AND = 8,
  ORRERY_LOGICAL_OR,
  ORRERY_LOGICAL_XOR,
  ORRERY_BITWISE_AND,
  ORRERY_BITWISE_OR,
  ORRERY_BITWISE_XOR,
} orrery_reduction;

typedef enum orrery_element {
  ORRERY_INT32,
  ORRERY_UINT32,
  ORRERY_INT64,
  ORRERY_UINT64,
  ORRERY_FLOAT32,
  ORRERY_FLOAT64,
  ORRERY_INT8,
  ORRERY_UINT8,
  ORRERY_INT16,
  ORRERY_UINT16,
  ORRERY_COMPLEX64,
  ORRERY_COMPLEX128,
} orrery_element;

typedef enum orrery_change {
  ORRERY_CHANGE_LOST,
  ORRERY_CHANGE_RESUMED,
  ORRERY_CHANGE_RESTARTED,
} orrery_change;

typedef struct orrery_endpoint orrery_endpoint;
typedef struct orrery_group orrery_group;
typedef struct orrery_request orrery_request;
typedef struct orrery_claim orrery_claim;
typedef struct orrery_region orrery_region;
typedef struct orrery_allocation orrery_allocation;
typedef struct orrery_parcels orrery_parcels;

typedef struct orrery_address {
  unsigned char bytes[64];
} orrery_address;

typedef struct orrery_completion {
  int32_t peer;
  orrery_protocol protocol;
  uint64_t incarnation;
  uint64_t tag;
  uint64_t length;
  uint64_t immediate; /* For an atomic: the value it found. */
} orrery_completion;

typedef struct orrery_error {
  orrery_operation operation;
  orrery_cause cause;
  int32_t peer;
  orrery_completion matched; /* The message, if a receive had matched one. */
  char message[256];         /* A sentence for a person. */
} orrery_error;

typedef struct orrery_send_options {
  uint64_t immediate;
  orrery_protocol protocol;
} orrery_send_options;

typedef struct orrery_remote {
  int32_t owner;
  uint64_t key;
  uint64_t offset;
} orrery_remote;

/* A built-in reduction of an element, unless it has a function. */
typedef struct orrery_operator {
  orrery_element element;
  orrery_reduction reduction;
  void (*function)(const void* lower, const void* upper, void* result, size_t count, void* state);
  size_t width; /* The bytes of one value. */
  bool commutative;
  void* state;
} orrery_operator;

/* One member's part of a buffer, in bytes. */
typedef struct orrery_part {
  size_t offset;
  size_t length;
} orrery_part;

typedef struct orrery_parcel {
  int32_t peer; /* Whom it goes to, or has come from. */
  const void* data;
  size_t length;
} orrery_parcel;

typedef struct orrery_event {
  orrery_change change;
  orrery_cause cause;
  int32_t rank; /* In the job's world. */
  uint32_t opaque[3];
  uint64_t incarnation;
} orrery_event;

typedef struct orrery_statistics {
  uint64_t eager_messages;
  uint64_t pull_messages;
  uint64_t pipeline_messages;
  uint64_t eager_bytes;
  uint64_t pull_bytes;
  uint64_t pipeline_bytes;
  uint64_t staged_bytes;
  uint64_t declined_messages;
  uint64_t unexpected_bytes;
  uint64_t unexpected_peak_bytes;
  uint64_t waiting_envelopes;
  uint64_t pinned_bytes;
  uint64_t pinned_peak_bytes;
  uint64_t registrations;
  uint64_t registration_hits;
  uint64_t registration_evictions;
  uint64_t connected_machines;
  uint64_t agent_process;
} orrery_statistics;

const char* orrery_cause_name(orrery_cause cause);
const char* orrery_operation_name(orrery_operation operation);
const char* orrery_protocol_name(orrery_protocol protocol);

/* Endpoints. */

orrery_cause orrery_join(orrery_endpoint** job, orrery_error* error);
orrery_cause orrery_open(orrery_endpoint** endpoint, orrery_error* error);
orrery_cause orrery_stop_receiving(orrery_endpoint* endpoint, orrery_error* error);
orrery_cause orrery_leave(orrery_endpoint* endpoint, orrery_error* error);
/* Leaves, if that has not been done. */
void orrery_endpoint_free(orrery_endpoint* endpoint);

orrery_address orrery_endpoint_address(const orrery_endpoint* endpoint);
uint64_t orrery_endpoint_incarnation(const orrery_endpoint* endpoint);
orrery_cause orrery_endpoint_statistics(const orrery_endpoint* endpoint,
                                        orrery_statistics* statistics, orrery_error* error);

/* The world belongs to the job, and is freed with it. For an endpoint that is not a job, these
 * give NULL, false, 0 and -1. */
const orrery_group* orrery_world(const orrery_endpoint* job);
bool orrery_restarted(const orrery_endpoint* job);
int orrery_machine_count(const orrery_endpoint* job);
int orrery_machine_of(const orrery_endpoint* job, int32_t rank);

bool orrery_next_event(const orrery_endpoint* endpoint, int64_t timeout, orrery_event* event);
void orrery_acknowledge(const orrery_endpoint* endpoint, const orrery_event* event);
void orrery_give_up(const orrery_endpoint* endpoint, const orrery_event* event);

/* Groups. */

orrery_cause orrery_group_create(const orrery_endpoint* endpoint, uint32_t context,
                                 const orrery_address* members, size_t count, orrery_group** made,
                                 orrery_error* error);
orrery_cause orrery_group_with_context(const orrery_group* group, uint32_t context,
                                       orrery_group** made, orrery_error* error);
orrery_cause orrery_subgroup(const orrery_group* group, uint32_t context, const int32_t* members,
                             size_t count, orrery_group** made, orrery_error* error);
orrery_cause orrery_group_add(const orrery_group* group, const orrery_address* members,
                              size_t count, int32_t* first, orrery_error* error);
/* These two are collectives. */
orrery_cause orrery_group_duplicate(const orrery_group* group, orrery_group** made,
                                    orrery_error* error);
orrery_cause orrery_group_split(const orrery_group* group, int colour, int key, orrery_group** made,
                                orrery_error* error);
void orrery_group_free(orrery_group* group);

int32_t orrery_rank(const orrery_group* group);
int orrery_size(const orrery_group* group);
uint32_t orrery_context(const orrery_group* group);
int32_t orrery_rank_of(const orrery_group* group, const orrery_event* event);

/* Messages. A request is never NULL: a bad argument gives one that has failed already. */

orrery_request* orrery_send(const orrery_group* group, int32_t to, uint64_t tag, const void* data,
                            size_t length, const orrery_send_options* options);
orrery_request* orrery_send_synchronous(const orrery_group* group, int32_t to, uint64_t tag,
                                        const void* data, size_t length,
                                        const orrery_send_options* options);
orrery_cause orrery_send_buffered(const orrery_group* group, int32_t to, uint64_t tag,
                                  const void* data, size_t length,
                                  const orrery_send_options* options, orrery_error* error);
orrery_cause orrery_flush(const orrery_endpoint* endpoint, int64_t timeout, orrery_error* error);
void orrery_mark_step(const orrery_endpoint* endpoint);

orrery_request* orrery_receive(const orrery_group* group, int32_t from, uint64_t tag,
                               uint64_t ignore, void* buffer, size_t length);
orrery_cause orrery_probe(const orrery_group* group, int32_t from, uint64_t tag, uint64_t ignore,
                          int64_t timeout, orrery_completion* message, orrery_error* error);
orrery_request* orrery_start_probe(const orrery_group* group, int32_t from, uint64_t tag,
                                   uint64_t ignore);
orrery_cause orrery_probe_and_claim(const orrery_group* group, int32_t from, uint64_t tag,
                                    uint64_t ignore, int64_t timeout, orrery_claim** claim,
                                    orrery_completion* message, orrery_error* error);
/* If this fails without taking the message, as for a bad buffer or while the sender is lost, the
 * claim keeps the message and can be asked again. The claim may be freed at any time. */
orrery_request* orrery_claim_receive(orrery_claim* claim, void* buffer, size_t length);
/* The same, and then orrery_claim_free: for a caller that would not ask again. */
orrery_request* orrery_receive_claimed(orrery_claim* claim, void* buffer, size_t length);
/* Discards the message, unless a receive has taken it. */
void orrery_claim_free(orrery_claim* claim);

/* Requests. In arrays of them, NULL is skipped. */

bool orrery_test(orrery_request* request);
bool orrery_refused(orrery_request* request);
orrery_cause orrery_wait(orrery_request* request, int64_t timeout, orrery_completion* completion,
                         orrery_error* error);
orrery_cause orrery_wait_any(orrery_request* const* requests, size_t count, int64_t timeout,
                             size_t* index, orrery_error* error);
orrery_cause orrery_wait_all(orrery_request* const* requests, size_t count, int64_t timeout,
                             orrery_error* error);
/* Waits for as long as it takes, and frees the request. */
orrery_cause orrery_finish(orrery_request* request, orrery_completion* completion,
                           orrery_error* error);
void orrery_sleep_in_waits(void);
void orrery_cancel(orrery_request* request);
void orrery_announce(orrery_request* request, uint64_t cookie);
size_t orrery_take_finished(const orrery_endpoint* endpoint, uint64_t* cookies, size_t capacity,
                            int64_t timeout);
/* Cancels an unfinished request, and blocks until nothing can touch its buffer. */
void orrery_request_free(orrery_request* request);

/* Memory, and one-sided access. */

orrery_cause orrery_allocate(size_t length, orrery_allocation** allocation, orrery_error* error);
void* orrery_allocation_bytes(const orrery_allocation* allocation);
void orrery_allocation_free(orrery_allocation* allocation);

orrery_cause orrery_expose(const orrery_endpoint* endpoint, void* memory, size_t length,
                           orrery_access access, orrery_region** region, orrery_error* error);
uint64_t orrery_region_key(const orrery_region* region);
/* Frees the region. */
void orrery_withdraw(orrery_region* region);

orrery_request* orrery_read(const orrery_group* group, orrery_remote source, void* buffer,
                            size_t length);
orrery_request* orrery_write(const orrery_group* group, orrery_remote target, const void* data,
                             size_t length);
orrery_request* orrery_fetch_add(const orrery_group* group, orrery_remote target, uint64_t addend,
                                 orrery_width width);
orrery_request* orrery_swap(const orrery_group* group, orrery_remote target, uint64_t value,
                            orrery_width width);
orrery_request* orrery_compare_swap(const orrery_group* group, orrery_remote target,
                                    uint64_t expected, uint64_t value, orrery_width width);
orrery_request* orrery_load(const orrery_group* group, orrery_remote source, orrery_width width);
orrery_request* orrery_accumulate(const orrery_group* group, orrery_remote target, uint64_t addend,
                                  orrery_width width);
orrery_request* orrery_store(const orrery_group* group, orrery_remote target, uint64_t value,
                             orrery_width width);

/* Collectives. A `count` is of values, and a `length` of bytes. Where a buffer has a block for each
 * member, they are those of one block. */

orrery_request* orrery_start_barrier(const orrery_group* group);
orrery_request* orrery_start_broadcast(const orrery_group* group, int32_t root, void* data,
                                       size_t length);
orrery_request* orrery_start_reduce(const orrery_group* group, int32_t root, const void* values,
                                    void* result, size_t count, orrery_operator combine);
orrery_request* orrery_start_allreduce(const orrery_group* group, const void* values, void* result,
                                       size_t count, orrery_operator combine);
orrery_request* orrery_start_scan(const orrery_group* group, const void* values, void* result,
                                  size_t count, orrery_operator combine);
orrery_request* orrery_start_exclusive_scan(const orrery_group* group, const void* values,
                                            void* result, size_t count, orrery_operator combine);
orrery_request* orrery_start_reduce_scatter(const orrery_group* group, const void* values,
                                            void* mine, size_t count, orrery_operator combine);
orrery_request* orrery_start_gather(const orrery_group* group, int32_t root, const void* mine,
                                    size_t length, void* all);
orrery_request* orrery_start_scatter(const orrery_group* group, int32_t root, const void* all,
                                     void* mine, size_t length);
orrery_request* orrery_start_allgather(const orrery_group* group, const void* mine, size_t length,
                                       void* all);
orrery_request* orrery_start_alltoall(const orrery_group* group, const void* outgoing,
                                      void* incoming, size_t length);

/* The same with blocks that vary. Such a buffer has its whole length, and a part for each member.
 */
orrery_request* orrery_start_reduce_scatterv(const orrery_group* group, const void* values,
                                             size_t values_length, const orrery_part* parts,
                                             void* mine, size_t length, orrery_operator combine);
orrery_request* orrery_start_gatherv(const orrery_group* group, int32_t root, const void* mine,
                                     size_t length, void* all, size_t all_length,
                                     const orrery_part* parts);
orrery_request* orrery_start_scatterv(const orrery_group* group, int32_t root, const void* all,
                                      size_t all_length, const orrery_part* parts, void* mine,
                                      size_t length);
orrery_request* orrery_start_allgatherv(const orrery_group* group, const void* mine, size_t length,
                                        void* all, size_t all_length, const orrery_part* parts);
orrery_request* orrery_start_alltoallv(const orrery_group* group, const void* outgoing,
                                       size_t outgoing_length, const orrery_part* outgoing_parts,
                                       void* incoming, size_t incoming_length,
                                       const orrery_part* incoming_parts);

/* `incoming` must be empty. It may be read once the request has finished. */
orrery_request* orrery_start_sparse_exchange(const orrery_group* group,
                                             const orrery_parcel* outgoing, size_t count,
                                             orrery_parcels* incoming);
orrery_cause orrery_parcels_create(orrery_parcels** parcels, orrery_error* error);
size_t orrery_parcels_count(const orrery_parcels* parcels);
/* Past the end, its peer is ORRERY_NO_RANK. The bytes are freed with `parcels`. */
orrery_parcel orrery_parcels_at(const orrery_parcels* parcels, size_t index);
void orrery_parcels_free(orrery_parcels* parcels);

/* These four start a collective, and wait for it. */
orrery_cause orrery_barrier(const orrery_group* group, orrery_error* error);
orrery_cause orrery_broadcast(const orrery_group* group, int32_t root, void* data, size_t length,
                              orrery_error* error);
orrery_cause orrery_allgather(const orrery_group* group, const void* mine, size_t length, void* all,
                              orrery_error* error);
orrery_cause orrery_allreduce(const orrery_group* group, void* values, size_t count,
                              orrery_element element, orrery_reduction reduction,
                              orrery_error* error);

__attribute__((__noreturn__)) void orrery_abort(int status);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif

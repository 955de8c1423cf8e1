// orrery.h: endpoints, groups and memory.
#include <vector>

#include "rank/c/convert.hpp"

using namespace orrery;
using namespace orrery::rank::c;

namespace {

std::vector<Address> addresses_of(const orrery_address* members, std::size_t count) {
  std::vector<Address> addresses(count);
  std::transform(members, members + count, addresses.begin(),
                 std::bit_cast<Address, orrery_address>);
  return addresses;
}

}  // namespace

void orrery_abort(int status) {
  orrery::abort(status);
}

const char* orrery_cause_name(orrery_cause cause) {
  return name(from_c<Cause>(cause));
}

const char* orrery_operation_name(orrery_operation operation) {
  return name(from_c<Operation>(operation));
}

const char* orrery_protocol_name(orrery_protocol protocol) {
  return name(from_c<Protocol>(protocol));
}

orrery_cause orrery_join(orrery_endpoint** job, orrery_error* error) {
  return report_handle(Operation::join, job, error, Job::join,
                       [](orrery_endpoint& fresh, Job joined) {
                         fresh.world = {joined.world()};
                         fresh.job = std::move(joined);
                       });
}

orrery_cause orrery_open(orrery_endpoint** endpoint, orrery_error* error) {
  return report_handle(
      Operation::join, endpoint, error, Endpoint::open,
      [](orrery_endpoint& fresh, Endpoint opened) { fresh.other = std::move(opened); });
}

orrery_cause orrery_stop_receiving(orrery_endpoint* endpoint, orrery_error* error) {
  return report(endpoint->get().stop_receiving(), error);
}

orrery_cause orrery_leave(orrery_endpoint* endpoint, orrery_error* error) {
  return report(endpoint->get().leave(), error);
}

void orrery_endpoint_free(orrery_endpoint* endpoint) {
  delete endpoint;
}

orrery_address orrery_endpoint_address(const orrery_endpoint* endpoint) {
  return std::bit_cast<orrery_address>(endpoint->get().address());
}

uint64_t orrery_endpoint_incarnation(const orrery_endpoint* endpoint) {
  return endpoint->get().incarnation().value;
}

orrery_cause orrery_endpoint_statistics(const orrery_endpoint* endpoint,
                                        orrery_statistics* statistics, orrery_error* error) {
  return report(endpoint->get().statistics(), error, [&](const Statistics& counters) {
    *statistics = std::bit_cast<orrery_statistics>(counters);
  });
}

const orrery_group* orrery_world(const orrery_endpoint* job) {
  return job->job ? &job->world : nullptr;
}

bool orrery_restarted(const orrery_endpoint* job) {
  return job->job && job->job->restarted();
}

int orrery_machine_count(const orrery_endpoint* job) {
  return job->job ? job->job->machine_count() : 0;
}

int orrery_machine_of(const orrery_endpoint* job, int32_t rank) {
  return job->job ? job->job->machine_of({rank}) : -1;
}

bool orrery_next_event(const orrery_endpoint* endpoint, int64_t timeout, orrery_event* event) {
  const auto next = endpoint->get().next_event(Timeout{timeout});
  if (!next) return false;
  *event = {.change = static_cast<orrery_change>(next->change),
            .cause = static_cast<orrery_cause>(next->cause),
            .rank = next->rank.value,
            .opaque = {next->peer, next->serial, next->epoch},
            .incarnation = next->incarnation.value};
  return true;
}

void orrery_acknowledge(const orrery_endpoint* endpoint, const orrery_event* event) {
  endpoint->get().acknowledge(from_c(*event));
}

void orrery_give_up(const orrery_endpoint* endpoint, const orrery_event* event) {
  endpoint->get().give_up(from_c(*event));
}

orrery_cause orrery_group_create(const orrery_endpoint* endpoint, uint32_t context,
                                 const orrery_address* members, size_t count, orrery_group** made,
                                 orrery_error* error) {
  if (const auto good = check_array(Operation::group, members, count); !good)
    return report(good, error);
  return report_handle(Operation::group, made, error, [&] {
    return endpoint->get().group({context}, addresses_of(members, count));
  });
}

orrery_cause orrery_group_with_context(const orrery_group* group, uint32_t context,
                                       orrery_group** made, orrery_error* error) {
  return report_handle(Operation::group, made, error,
                       [&] { return group->group.with_context({context}); });
}

orrery_cause orrery_subgroup(const orrery_group* group, uint32_t context, const int32_t* members,
                             size_t count, orrery_group** made, orrery_error* error) {
  if (const auto good = check_array(Operation::group, members, count); !good)
    return report(good, error);
  return report_handle(Operation::group, made, error, [&] {
    std::vector<Rank> ranks(count);
    std::transform(members, members + count, ranks.begin(),
                   [](int32_t rank) { return Rank{rank}; });
    return group->group.subgroup({context}, ranks);
  });
}

orrery_cause orrery_group_add(const orrery_group* group, const orrery_address* members,
                              size_t count, int32_t* first, orrery_error* error) {
  if (const auto good = check_array(Operation::group, members, count); !good)
    return report(good, error);
  const auto add = [&] { return group->group.add(addresses_of(members, count)); };
  return report(rank::within_memory(Operation::group, add), error,
                [&](Rank rank) { *first = rank.value; });
}

void orrery_group_free(orrery_group* group) {
  delete group;
}

int32_t orrery_rank(const orrery_group* group) {
  return group->group.rank().value;
}

int orrery_size(const orrery_group* group) {
  return group->group.size();
}

uint32_t orrery_context(const orrery_group* group) {
  return group->group.context().value;
}

int32_t orrery_rank_of(const orrery_group* group, const orrery_event* event) {
  return group->group.rank_of(from_c(*event)).value;
}

orrery_cause orrery_allocate(size_t length, orrery_allocation** allocation, orrery_error* error) {
  return report_handle(Operation::allocate, allocation, error,
                       [&] { return Allocation::create(length); });
}

void* orrery_allocation_bytes(const orrery_allocation* allocation) {
  return allocation->allocation.bytes().data();
}

void orrery_allocation_free(orrery_allocation* allocation) {
  delete allocation;
}

orrery_cause orrery_expose(const orrery_endpoint* endpoint, void* memory, size_t length,
                           orrery_access access, orrery_region** region, orrery_error* error) {
  return report_handle(Operation::expose, region, error, [&] {
    return endpoint->get().expose({memory, length}, from_c<Access>(access));
  });
}

uint64_t orrery_region_key(const orrery_region* region) {
  return region->region.key().value;
}

void orrery_withdraw(orrery_region* region) {
  delete region;
}

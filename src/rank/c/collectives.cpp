// orrery.h: collectives.
#include "core/collective/reducer.hpp"
#include "rank/c/convert.hpp"
#include "rank/collective/collective.hpp"

using namespace orrery;
using namespace orrery::rank::c;

struct orrery_parcels {
  using List = std::vector<ReceivedParcel>;
  std::shared_ptr<List> received;
};

namespace {

static_assert(sizeof(orrery_part) == sizeof(Part) &&
              offsetof(orrery_part, length) == offsetof(Part, length));

/// A reduction of `count` values.
struct Terms {
  Terms(const Operator& given, std::size_t count) : combine(given) {
    if (const auto reducer = collective::Reducer::of(combine))
      length = length_of(count, reducer->width);
  }
  Terms(const orrery_operator& given, std::size_t count)
      : Terms(given.function != nullptr
                  ? Operator(given.function, given.width, given.commutative, given.state)
                  : Operator(from_c<Element>(given.element), from_c<Reduction>(given.reduction)),
              count) {}

  Operator combine;
  std::size_t length = 0;
};

/// Starts one of the reductions whose result is as long as the values.
orrery_request* start_with(decltype(&Group::start_allreduce) start, const orrery_group* group,
                           const void* values, void* result, Terms terms) {
  return to_c((group->group.*start)({values, terms.length}, {result, terms.length}, terms.combine));
}

template <typename Void,
          typename Byte = std::conditional_t<std::is_const_v<Void>, const std::byte, std::byte>>
BasicBlocks<Byte> blocks_of(const orrery_group* group, Void* start, std::size_t each) {
  return BasicBytes<Byte>{start, length_of(each, group->group.size())};
}

template <typename Void,
          typename Byte = std::conditional_t<std::is_const_v<Void>, const std::byte, std::byte>>
BasicBlocks<Byte> blocks_of(const orrery_group* group, Void* start, std::size_t length,
                            const orrery_part* parts) {
  const std::size_t count = parts != nullptr ? group->group.size() : 0;
  return {{start, length}, {reinterpret_cast<const Part*>(parts), count}};
}

/// A member that has no memory even for the handle must not leave the others waiting.
template <typename Make>
orrery_cause make_together(const orrery_group* group, orrery_group** made, orrery_error* error,
                           Make make) {
  bool has_entered = false;
  const orrery_cause cause = report_handle(Operation::group, made, error, [&] {
    has_entered = true;
    return make();
  });
  if (!has_entered) rank::Handles::group_state(group->group).abandon_collectives();
  return cause;
}

}  // namespace

orrery_request* orrery_start_barrier(const orrery_group* group) {
  return to_c(group->group.start_barrier());
}

orrery_request* orrery_start_broadcast(const orrery_group* group, int32_t root, void* data,
                                       size_t length) {
  return to_c(group->group.start_broadcast({root}, {data, length}));
}

orrery_request* orrery_start_reduce(const orrery_group* group, int32_t root, const void* values,
                                    void* result, size_t count, orrery_operator combine) {
  const Terms terms(combine, count);
  return to_c(group->group.start_reduce({root}, {values, terms.length}, {result, terms.length},
                                        terms.combine));
}

orrery_request* orrery_start_allreduce(const orrery_group* group, const void* values, void* result,
                                       size_t count, orrery_operator combine) {
  return start_with(&Group::start_allreduce, group, values, result, {combine, count});
}

orrery_request* orrery_start_scan(const orrery_group* group, const void* values, void* result,
                                  size_t count, orrery_operator combine) {
  return start_with(&Group::start_scan, group, values, result, {combine, count});
}

orrery_request* orrery_start_exclusive_scan(const orrery_group* group, const void* values,
                                            void* result, size_t count, orrery_operator combine) {
  return start_with(&Group::start_exclusive_scan, group, values, result, {combine, count});
}

orrery_request* orrery_start_reduce_scatter(const orrery_group* group, const void* values,
                                            void* mine, size_t count, orrery_operator combine) {
  const Terms terms(combine, count);
  return to_c(group->group.start_reduce_scatter(blocks_of(group, values, terms.length),
                                                {mine, terms.length}, terms.combine));
}

orrery_request* orrery_start_gather(const orrery_group* group, int32_t root, const void* mine,
                                    size_t length, void* all) {
  return to_c(group->group.start_gather({root}, {mine, length}, blocks_of(group, all, length)));
}

orrery_request* orrery_start_scatter(const orrery_group* group, int32_t root, const void* all,
                                     void* mine, size_t length) {
  return to_c(group->group.start_scatter({root}, blocks_of(group, all, length), {mine, length}));
}

orrery_request* orrery_start_allgather(const orrery_group* group, const void* mine, size_t length,
                                       void* all) {
  return to_c(group->group.start_allgather({mine, length}, blocks_of(group, all, length)));
}

orrery_request* orrery_start_alltoall(const orrery_group* group, const void* outgoing,
                                      void* incoming, size_t length) {
  return to_c(group->group.start_alltoall(blocks_of(group, outgoing, length),
                                          blocks_of(group, incoming, length)));
}

orrery_request* orrery_start_reduce_scatterv(const orrery_group* group, const void* values,
                                             size_t values_length, const orrery_part* parts,
                                             void* mine, size_t length, orrery_operator combine) {
  return to_c(group->group.start_reduce_scatter(blocks_of(group, values, values_length, parts),
                                                {mine, length}, Terms(combine, 0).combine));
}

orrery_request* orrery_start_gatherv(const orrery_group* group, int32_t root, const void* mine,
                                     size_t length, void* all, size_t all_length,
                                     const orrery_part* parts) {
  return to_c(
      group->group.start_gather({root}, {mine, length}, blocks_of(group, all, all_length, parts)));
}

orrery_request* orrery_start_scatterv(const orrery_group* group, int32_t root, const void* all,
                                      size_t all_length, const orrery_part* parts, void* mine,
                                      size_t length) {
  return to_c(
      group->group.start_scatter({root}, blocks_of(group, all, all_length, parts), {mine, length}));
}

orrery_request* orrery_start_allgatherv(const orrery_group* group, const void* mine, size_t length,
                                        void* all, size_t all_length, const orrery_part* parts) {
  return to_c(
      group->group.start_allgather({mine, length}, blocks_of(group, all, all_length, parts)));
}

orrery_request* orrery_start_alltoallv(const orrery_group* group, const void* outgoing,
                                       size_t outgoing_length, const orrery_part* outgoing_parts,
                                       void* incoming, size_t incoming_length,
                                       const orrery_part* incoming_parts) {
  return to_c(
      group->group.start_alltoall(blocks_of(group, outgoing, outgoing_length, outgoing_parts),
                                  blocks_of(group, incoming, incoming_length, incoming_parts)));
}

orrery_cause orrery_parcels_create(orrery_parcels** parcels, orrery_error* error) {
  return report_handle(Operation::sparse_exchange, parcels, error, [] {
    return Result<std::shared_ptr<orrery_parcels::List>>(std::make_shared<orrery_parcels::List>());
  });
}

size_t orrery_parcels_count(const orrery_parcels* parcels) {
  return parcels->received->size();
}

orrery_parcel orrery_parcels_at(const orrery_parcels* parcels, size_t index) {
  if (index >= parcels->received->size()) return {.peer = ORRERY_NO_RANK};
  const auto& [source, data] = (*parcels->received)[index];
  return {source.value, data.data(), data.size()};
}

void orrery_parcels_free(orrery_parcels* parcels) {
  delete parcels;
}

orrery_request* orrery_start_sparse_exchange(const orrery_group* group,
                                             const orrery_parcel* outgoing, size_t count,
                                             orrery_parcels* incoming) {
  rank::GroupState& state = rank::Handles::group_state(group->group);
  const auto refuse = [&](rank::Refusal refusal) {
    return to_c(
        rank::Handles::request(state.session().refuse({Operation::sparse_exchange}, refusal)));
  };
  if (incoming == nullptr || !check_array(Operation::sparse_exchange, outgoing, count))
    return refuse({Cause::bad_argument, "a list of parcels is missing, or shorter than its count"});
  std::vector<Parcel> parcels;
  if (!rank::found_memory_for([&] { parcels.reserve(count); })) {
    state.abandon_collectives();
    return refuse(rank::out_of_memory);
  }
  for (const auto& [peer, data, length] : std::span{outgoing, count})
    parcels.push_back({Rank{peer}, ConstBytes{data, length}});
  return to_c(rank::start_collective(rank::Handles::shared_state(group->group),
                                     {.call{.kind = collective::Kind::sparse_exchange},
                                      .outgoing = parcels,
                                      .incoming = incoming->received}));
}

orrery_cause orrery_barrier(const orrery_group* group, orrery_error* error) {
  return orrery_finish(orrery_start_barrier(group), nullptr, error);
}

orrery_cause orrery_broadcast(const orrery_group* group, int32_t root, void* data, size_t length,
                              orrery_error* error) {
  return orrery_finish(orrery_start_broadcast(group, root, data, length), nullptr, error);
}

orrery_cause orrery_allgather(const orrery_group* group, const void* mine, size_t length, void* all,
                              orrery_error* error) {
  return orrery_finish(orrery_start_allgather(group, mine, length, all), nullptr, error);
}

orrery_cause orrery_allreduce(const orrery_group* group, void* values, size_t count,
                              orrery_element element, orrery_reduction reduction,
                              orrery_error* error) {
  const Terms terms({from_c<Element>(element), from_c<Reduction>(reduction)}, count);
  return orrery_finish(start_with(&Group::start_allreduce, group, values, values, terms), nullptr,
                       error);
}

orrery_cause orrery_group_duplicate(const orrery_group* group, orrery_group** made,
                                    orrery_error* error) {
  return make_together(group, made, error, [&] { return group->group.duplicate(); });
}

orrery_cause orrery_group_split(const orrery_group* group, int colour, int key, orrery_group** made,
                                orrery_error* error) {
  return make_together(group, made, error, [&] { return group->group.split(colour, key); });
}

// The collectives that combine values.
//
// A program's own operator may call MPI, so it must not run on a thread of Orrery's. With one of
// those, Orrery's collective only moves the values, and MPI's call combines them.
#include <cstring>

#include "mpi/coll/native.hpp"
#include "mpi/coll/packing.hpp"
#include "mpi/coll/reductions.hpp"
#include "mpi/op/arithmetic.hpp"
#include "mpi/op/operators.h"

namespace orrery::mpi::coll::native {
namespace {

/// Every predefined operator commutes. `state` is no address, but the bytes of an `Arithmetic`.
void apply_arithmetic(const void* lower, const void* upper, void* result, std::size_t count,
                      void* state) {
  op::Arithmetic arithmetic;
  std::memcpy(static_cast<void*>(&arithmetic), &state, sizeof(arithmetic));
  const std::size_t length = count * arithmetic.size;
  if (result == lower) {
    lower = upper;
  } else if (result != upper) {
    std::memcpy(result, upper, length);
  }
  arithmetic.apply(static_cast<const char*>(lower), static_cast<char*>(result), length);
}

/// Open MPI has checked that the operator is defined on the type. If not, Orrery refuses the call.
Operator operator_for(MPI_Op op, MPI_Datatype type) {
  if (const auto built_in = op::find_built_in(op, type)) return *built_in;
  const op::Arithmetic arithmetic = op::Arithmetic::of(op, type).value_or(op::Arithmetic{});
  void* state = nullptr;
  static_assert(sizeof(arithmetic) <= sizeof(state));
  std::memcpy(&state, &arithmetic, sizeof(arithmetic));
  return {apply_arithmetic, arithmetic.size, true, state};
}

const void* terms_of(const void* in, const void* out) {
  return in == MPI_IN_PLACE ? out : in;
}

int rank_in(const Schedule& schedule) {
  return schedule.comm()->c_my_rank;
}

int size_of(const Schedule& schedule) {
  return ompi_comm_size(schedule.comm());
}

/// Which of all the terms make up a member's result.
struct Selection {
  int members;              ///< Those of the first so many ranks.
  std::size_t offset = 0;   ///< In bytes, within a member's packed terms.
  std::optional<int> root;  ///< If only one member has a result.
};

/// No member has a step to take for another's sake after the start.
void gather_and_combine(Schedule& schedule, const Block& terms, const Block& result, MPI_Op op,
                        const Selection& selection) {
  const Layout all(schedule.scratch(size_of(schedule) * terms.bytes()).buffer,
                   static_cast<int>(terms.bytes()), MPI_BYTE);
  selection.root ? native::gather(schedule, terms, all, *selection.root)
                 : native::allgather(schedule, terms, all);
  if (result.is_empty() || selection.members == 0) return;
  const auto packed = [&](int member) {
    return all[member].items(static_cast<std::ptrdiff_t>(selection.offset), result.bytes());
  };
  const Block earlier = schedule.scratch_like(result);
  schedule.copy(packed(selection.members - 1), result);
  for (int member = selection.members - 2; member >= 0; --member) {
    schedule.copy(packed(member), earlier);
    schedule.reduce(earlier, result, op);
  }
}

/// `start` gets the group, the terms, the result and the operator.
void combine(Schedule& schedule, const Block& terms, const Block& result, MPI_Op op,
             const Selection& selection, auto start) {
  if (terms.is_empty()) return;
  if (!orrery_is_predefined_operator(op))
    return gather_and_combine(schedule, terms, result, op, selection);
  const PackedBlock in(schedule, terms);
  const PackedBlock out(schedule, result);
  in.pack();
  schedule.run([start, from = in.bytes(), to = out.bytes(), how = operator_for(op, terms.type)](
                   const Group& group) { return std::invoke(start, group, from, to, how); });
  out.unpack();
}

/// Rabenseifner's algorithm: each member combines one share, and all gather the shares.
void allreduce_in_shares(Schedule& schedule, const Block& terms, const Block& result, MPI_Op op) {
  const int size = size_of(schedule);
  std::vector<int> starts(size);
  std::vector<int> counts(size);
  for (int member = 0; member < size; ++member) {
    starts[member] = static_cast<int>(terms.count * member / size);
    counts[member] = static_cast<int>(terms.count * (member + 1) / size) - starts[member];
  }
  const Layout shares(result.buffer, counts.data(), starts.data(), result.type);
  coll::reduce_scatter(schedule, terms.buffer, shares[rank_in(schedule)].buffer, counts.data(),
                       terms.type, op);
  schedule.wait();
  native::allgather(schedule, Block(MPI_IN_PLACE, 0, MPI_BYTE), shares);
}

}  // namespace

void reduce(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
            int root) {
  const Block result(out, rank_in(schedule) == root ? count : 0, type);
  combine(schedule, Block(terms_of(in, out), count, type), result, op,
          {.members = size_of(schedule), .root = root},
          [root](const Group& group, Bytes from, Bytes to, const Operator& how) {
            return group.start_reduce(Rank{root}, from, to, how);
          });
}

void allreduce(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type,
               MPI_Op op) {
  const Block terms(terms_of(in, out), count, type);
  const Block result(out, count, type);
  if (schedule.is_blocking() && !orrery_is_predefined_operator(op))
    return allreduce_in_shares(schedule, terms, result, op);
  combine(schedule, terms, result, op, {.members = size_of(schedule)}, &Group::start_allreduce);
}

void reduce_scatter(Schedule& schedule, const void* in, void* out, const int* counts,
                    MPI_Datatype type, MPI_Op op) {
  std::vector<Part> parts;
  std::size_t total = 0;
  for (const int count : std::span(counts, size_of(schedule))) {
    parts.push_back({total * type->super.size, count * type->super.size});
    total += count;
  }
  const int rank = rank_in(schedule);
  combine(schedule, Block(terms_of(in, out), total, type), Block(out, counts[rank], type), op,
          {.members = size_of(schedule), .offset = parts[rank].offset},
          [parts](const Group& group, Bytes from, Bytes to, const Operator& how) {
            return group.start_reduce_scatter({from, parts}, to, how);
          });
}

void reduce_scatter_block(Schedule& schedule, const void* in, void* out, int count,
                          MPI_Datatype type, MPI_Op op) {
  const Block result(out, count, type);
  combine(schedule, Block(terms_of(in, out), result.count * size_of(schedule), type), result, op,
          {.members = size_of(schedule), .offset = rank_in(schedule) * result.bytes()},
          &Group::start_reduce_scatter);
}

void scan(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type, MPI_Op op) {
  combine(schedule, Block(terms_of(in, out), count, type), Block(out, count, type), op,
          {.members = rank_in(schedule) + 1}, &Group::start_scan);
}

/// Rank 0 need not have a buffer for the result.
void exscan(Schedule& schedule, const void* in, void* out, int count, MPI_Datatype type,
            MPI_Op op) {
  const Block terms(terms_of(in, out), count, type);
  const int rank = rank_in(schedule);
  combine(schedule, terms, rank == 0 ? schedule.scratch(terms.bytes()) : Block(out, count, type),
          op, {.members = rank}, &Group::start_exclusive_scan);
}

}  // namespace orrery::mpi::coll::native

// The calls that use a file's shared pointer, on both paths. Open MPI makes them under the handle's
// mutex.
//
// Its own components name their side files after the file. So two handles can meet in one, and a
// long name doesn't fit. They also wait for ever for a lock that a lost rank holds.
#include <memory>
#include <numeric>
#include <vector>

#include "mpi/io/take_over.hpp"
#include "mpi/sharedfp/shared_pointer.hpp"
#include "mpi/version.hpp"

namespace orrery::mpi::sharedfp {
namespace {

/// The highest that Open MPI allows.
constexpr int first_priority = 100;

SharedPointer& pointer_of(const ompio_file_t* state) {
  return *static_cast<SharedPointer*>(state->f_sharedfp_data);
}

MPI_Offset unit_of(const ompio_file_t* state) {
  return static_cast<MPI_Offset>(state->f_etype_size);
}

/// Only the root acts, and every member gets the outcome, unless the message with that fails.
tl::expected<Position, int> at_root(MPI_Comm comm, const auto& action) {
  std::array<MPI_Offset, 2> outcome{};
  auto& [error, bytes] = outcome;
  if (ompi_comm_rank(comm) == 0) {
    const Position position = action();
    (position ? bytes : error) = position ? *position : position.error();
  }
  const int failure = ORRERY_COLLECTIVE(bcast, comm, outcome.data(), outcome.size(), MPI_OFFSET, 0);
  if (failure != OMPI_SUCCESS) return tl::unexpected(failure);
  return error == OMPI_SUCCESS ? Position(bytes)
                               : Position(tl::unexpected(static_cast<int>(error)));
}

Position place_alone(ompio_file_t* state, MPI_Offset bytes) {
  return pointer_of(state).advance(bytes);
}

Position place_in_order(ompio_file_t* state, MPI_Offset bytes) {
  MPI_Comm comm = state->f_comm;
  std::vector<MPI_Offset> lengths(state->f_size);
  const int error =
      ORRERY_COLLECTIVE(allgather, comm, &bytes, 1, MPI_OFFSET, lengths.data(), 1, MPI_OFFSET);
  if (error != OMPI_SUCCESS) return tl::unexpected(error);
  const auto sum_before = [&](int rank) {
    return std::reduce(lengths.begin(), lengths.begin() + rank);
  };
  return at_root(comm, [&] { return place_alone(state, sum_before(state->f_size)); })
      .and_then([](Position start) { return start; })
      .map([&](MPI_Offset start) { return start + sum_before(state->f_rank); });
}

template <auto place, auto access_at, typename Buffer, typename Outcome>
int access(ompio_file_t* state, Buffer buffer, int count, MPI_Datatype type, Outcome outcome) {
  const Position position = place(state, count * io::size_in_file(*state, type));
  if (!position) return position.error();
  return access_at(state, *position / unit_of(state), buffer, count, type, outcome);
}

template <auto access_at, typename Buffer>
int begin_in_order(ompio_file_t* state, Buffer buffer, int count, MPI_Datatype type) {
  if (state->f_split_coll_in_use) return MPI_ERR_REQUEST;
  const int error =
      access<place_in_order, access_at>(state, buffer, count, type, &state->f_split_coll_req);
  state->f_split_coll_in_use = error == OMPI_SUCCESS;
  return error;
}

template <typename Buffer>
int end_in_order(ompio_file_t* state, Buffer /*buffer*/, MPI_Status* status) {
  if (!std::exchange(state->f_split_coll_in_use, false)) return MPI_ERR_REQUEST;
  return ompi_request_wait(&state->f_split_coll_req, status);
}

int get_position(ompio_file_t* state, MPI_Offset* bytes) {
  const Position position = pointer_of(state).advance(0);
  *bytes = position.value_or(0);
  return position ? OMPI_SUCCESS : position.error();
}

Position origin_of_seek(ompio_file_t* state, int whence) {
  if (whence == MPI_SEEK_SET) return 0;
  if (whence == MPI_SEEK_CUR) return pointer_of(state).advance(0);
  MPI_Offset end = 0;
  if (const int error = io::find_end_of_view(*state, end)) return tl::unexpected(error);
  return end * unit_of(state);
}

/// Opening the file and setting its view come here too, and must work without a pointer. The
/// barrier lets the members' earlier calls have the old position.
int seek(ompio_file_t* state, MPI_Offset offset, int whence) {
  if (!pointer_of(state).exists()) return OMPI_SUCCESS;
  MPI_Comm comm = state->f_comm;
  const auto give_up = [&](int error) {
    return pointer_of(state).give_up_move() ? error : OMPI_SUCCESS;
  };
  if (const int error = ORRERY_COLLECTIVE(barrier, comm)) return give_up(error);
  const auto move_from = [&](MPI_Offset origin) -> Position {
    const MPI_Offset goal = origin + offset * unit_of(state);
    return goal < 0 ? tl::unexpected(MPI_ERR_ARG) : pointer_of(state).move_to(goal);
  };
  const auto outcome =
      at_root(comm, [&] { return origin_of_seek(state, whence).and_then(move_from); });
  if (!outcome) return give_up(outcome.error());
  if (!*outcome) return outcome->error();
  pointer_of(state).note_move();
  return OMPI_SUCCESS;
}

/// This is the only call of Orrery's between the choice of a file system and the opening.
int prepare(ompio_file_t* state) {
  io::make_opening_unanimous(*state);
  return OMPI_SUCCESS;
}

int open(MPI_Comm comm, const char* /*name*/, int mode, opal_info_t* /*hints*/,
         ompio_file_t* state) {
  auto pointer = std::make_unique<SharedPointer>(comm);
  io::drop_needless_locks(*state);
  const bool needs_locks = (state->f_flags & OMPIO_LOCK_NEVER) == 0;
  if (const int error = pointer->open(state->f_comm, state->f_fullfilename, needs_locks,
                                      (mode & MPI_MODE_RDONLY) == 0))
    return error;
  state->f_sharedfp_data = pointer.release();
  return OMPI_SUCCESS;
}

/// This is called also if the opening has failed, and again for a pointer that is closed.
int close(ompio_file_t* state) {
  const std::unique_ptr<SharedPointer> closing(
      static_cast<SharedPointer*>(std::exchange(state->f_sharedfp_data, nullptr)));
  return OMPI_SUCCESS;
}

mca_sharedfp_base_module_t calls{
    .sharedfp_module_init = prepare,
    .sharedfp_module_finalize = nothing,
    .sharedfp_seek = seek,
    .sharedfp_get_position = get_position,
    .sharedfp_read = access<place_alone, mca_common_ompio_file_read_at>,
    .sharedfp_read_ordered = access<place_in_order, mca_common_ompio_file_read_at_all>,
    .sharedfp_read_ordered_begin = begin_in_order<mca_common_ompio_file_iread_at_all>,
    .sharedfp_read_ordered_end = end_in_order,
    .sharedfp_iread = access<place_alone, mca_common_ompio_file_iread_at>,
    .sharedfp_write = access<place_alone, mca_common_ompio_file_write_at>,
    .sharedfp_write_ordered = access<place_in_order, mca_common_ompio_file_write_at_all>,
    .sharedfp_write_ordered_begin = begin_in_order<mca_common_ompio_file_iwrite_at_all>,
    .sharedfp_write_ordered_end = end_in_order,
    .sharedfp_iwrite = access<place_alone, mca_common_ompio_file_iwrite_at>,
    .sharedfp_file_open = open,
    .sharedfp_file_close = close};

mca_sharedfp_base_module_t* offer_module(ompio_file_t* /*state*/, int* priority) {
  *priority = first_priority;
  return &calls;
}

}  // namespace
}  // namespace orrery::mpi::sharedfp

extern "C" {
[[gnu::visibility("default")]] mca_sharedfp_base_component_t mca_sharedfp_orrery_component{
    .sharedfpm_version = {MCA_SHAREDFP_BASE_VERSION_2_0_0, .mca_component_name = "orrery",
                          .mca_register_component_params = orrery::mpi::require_own_version},
    .sharedfpm_init_query = orrery::mpi::nothing,
    .sharedfpm_file_query = orrery::mpi::sharedfp::offer_module,
    .sharedfpm_file_unquery = orrery::mpi::nothing};
}

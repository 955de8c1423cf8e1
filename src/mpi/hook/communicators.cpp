// Corrects how Open MPI makes communicators, and frees an intercommunicator.
#include "mpi/hook/repairs.hpp"

#include <tuple>

#include "mpi/coll/module.hpp"
#include "mpi/interposition.hpp"
#include "mpi/numbers.hpp"

namespace orrery::mpi::hook {
namespace {

decltype(ompi_comm_free)* own_free = nullptr;
decltype(ompi_comm_idup)* own_duplicate = nullptr;
decltype(ompi_comm_create)* own_create = nullptr;
decltype(ompi_comm_split_type)* own_split_by_type = nullptr;
decltype(ompi_comm_set)* own_set = nullptr;

/// Some intercommunicators have an extra reference for the sake of MPI_Finalize. To drop it, Open
/// MPI frees whatever has the communicator's number until nothing has. That takes the references of
/// unfinished requests too, or hits a communicator that another thread has just made.
int free_communicator(MPI_Comm* handle) {
  MPI_Comm comm = *handle;
  if (!OMPI_COMM_IS_EXTRA_RETAIN(comm)) return own_free(handle);
  comm->c_flags &= ~OMPI_COMM_EXTRA_RETAIN;
  const int error = own_free(handle);
  if (error == OMPI_SUCCESS) {
    OBJ_RELEASE(comm);
  } else {
    OMPI_COMM_SET_EXTRA_RETAIN(comm);
  }
  return error;
}

/// The user may have left out Orrery's component for collectives, whose tags it needs.
int duplicate(MPI_Comm parent, MPI_Comm* result, MPI_Request* request) {
  const bool has_tags = coll::Module::is_in(parent);
  return (has_tags ? begin_duplication : own_duplicate)(parent, result, request);
}

/// On an intercommunicator, Open MPI's would list the remote group in the order of the parent.
int create(MPI_Comm parent, MPI_Group group, MPI_Comm* result) {
  if (OMPI_COMM_IS_INTRA(parent)) return own_create(parent, group, result);
  const int rank = ompi_group_rank(group);
  return ompi_comm_split(parent, rank == MPI_UNDEFINED ? MPI_UNDEFINED : 0, rank, result, false);
}

/// On an intercommunicator, Open MPI's would crash. So the union of the groups is split, and each
/// part's first member gives it a colour.
int split_by_type(MPI_Comm parent, int type, int key, opal_info_t* hints, MPI_Comm* result) {
  if (OMPI_COMM_IS_INTRA(parent)) return own_split_by_type(parent, type, key, hints, result);
  MPI_Comm whole = MPI_COMM_NULL;
  MPI_Comm part = *result = MPI_COMM_NULL;
  int error = PMPI_Intercomm_merge(parent, 0, &whole);
  if (error == MPI_SUCCESS) error = own_split_by_type(whole, type, 0, hints, &part);
  if (error != MPI_SUCCESS) return error;
  int colour = MPI_UNDEFINED;
  if (part != MPI_COMM_NULL) {
    const int first = 0;
    ompi_group_translate_ranks(part->c_local_group, 1, &first, whole->c_local_group, &colour);
    ompi_comm_free(&part);
  }
  ompi_comm_free(&whole);
  return ompi_comm_split(parent, colour, key, result, false);
}

template <typename... Arguments>
int set_up(MPI_Comm* made, MPI_Comm parent, Arguments... arguments) {
  const std::tuple all(arguments...);
  const int* remote_ranks = std::get<3>(all);
  MPI_Group remote_group = std::get<(OMPI_MAJOR_VERSION < 5 ? 8 : 7)>(all);
  if (parent != nullptr && (remote_ranks != nullptr || remote_group != nullptr))
    await_local_group(parent);
  return own_set(made, parent, arguments...);
}

}  // namespace

int create_from_group(MPI_Comm parent, MPI_Group group, int tag, MPI_Comm* result) {
  MPI_Comm made = nullptr;
  int error = make_unnumbered(&made, parent, group, nullptr, false);
  if (error == OMPI_SUCCESS)
    error = find_number(made, parent, nullptr, &tag, nullptr, false, OMPI_COMM_CID_GROUP);
  if (error == OMPI_SUCCESS)
    error = ompi_comm_activate(&made, parent, nullptr, &tag, nullptr, false, OMPI_COMM_CID_GROUP);
  *result = error == OMPI_SUCCESS ? made : MPI_COMM_NULL;
  return error;
}

bool mend_communicators() {
  return interpose(within_libmpi(), "ompi_comm_free", free_communicator, own_free) &&
         interpose(within_libmpi(), "ompi_comm_create", create, own_create) &&
         interpose(within_libmpi(), "ompi_comm_split_type", split_by_type, own_split_by_type) &&
         interpose<decltype(ompi_comm_set)>(within_libmpi(), "ompi_comm_set", set_up, own_set) &&
         mend_numbering() && interpose(within_libmpi(), "ompi_comm_idup", duplicate, own_duplicate);
}

}  // namespace orrery::mpi::hook

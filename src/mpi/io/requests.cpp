// The nonblocking and split calls on a file, on both paths. They do their work before they return.
//
// Open MPI's own never end if they are cut short. It also keeps the requests of all files in one
// list, which no mutex guards, and refuses MPI_File_sync unless that is empty.
#include "mpi/io/take_over.hpp"

#include <utility>

namespace orrery::mpi::io {
namespace {

int free_request(MPI_Request* handle) {
  MPI_Request request = std::exchange(*handle, MPI_REQUEST_NULL);
  OMPI_REQUEST_FINI(request);
  OBJ_RELEASE(request);
  return OMPI_SUCCESS;
}

MPI_Request ended_request(MPI_File file, const MPI_Status& status) {
  MPI_Request request = OBJ_NEW(ompi_request_t);
  OMPI_REQUEST_INIT(request, false);
  request->req_type = OMPI_REQUEST_IO;
  request->req_state = OMPI_REQUEST_ACTIVE;
  request->req_status = status;
  request->req_mpi_object.file = file;
  request->req_free = free_request;
  ompi_request_complete(request, false);
  return request;
}

template <auto blocking, typename... Arguments>
int do_at_once(MPI_File file, MPI_Request* request, Arguments... arguments) {
  MPI_Status status = ompi_status_empty;
  const int error = (calls_of(file).*blocking)(file, arguments..., &status);
  *request = error == OMPI_SUCCESS ? ended_request(file, status) : MPI_REQUEST_NULL;
  return error;
}

template <auto blocking, typename Buffer>
int start(MPI_File file, Buffer buffer, int count, MPI_Datatype type, MPI_Request* request) {
  return do_at_once<blocking>(file, request, buffer, count, type);
}

template <auto blocking, typename Buffer>
int start_at(MPI_File file, MPI_Offset offset, Buffer buffer, int count, MPI_Datatype type,
             MPI_Request* request) {
  return do_at_once<blocking>(file, request, offset, buffer, count, type);
}

template <auto blocking, typename... Arguments>
int begin(MPI_File file, Arguments... arguments) {
  ompio_file_t& state = state_of(file);
  if (state.f_split_coll_in_use) return MPI_ERR_REQUEST;
  const int error = do_at_once<blocking>(file, &state.f_split_coll_req, arguments...);
  state.f_split_coll_in_use = error == OMPI_SUCCESS;
  return error;
}

}  // namespace

/// A nonblocking collective must not wait for the other members, so each does its own part.
void take_over_requests(MPI_File file) {
  if (!is_ompio(file)) return;
  state_of(file).f_split_coll_req = MPI_REQUEST_NULL;
  Table& table = calls_of(file);
  table.io_module_file_iread = start<&Table::io_module_file_read>;
  table.io_module_file_iread_all = start<&Table::io_module_file_read>;
  table.io_module_file_iread_shared = start<&Table::io_module_file_read_shared>;
  table.io_module_file_iread_at = start_at<&Table::io_module_file_read_at>;
  table.io_module_file_iread_at_all = start_at<&Table::io_module_file_read_at>;
  table.io_module_file_read_all_begin = begin<&Table::io_module_file_read>;
  table.io_module_file_read_at_all_begin = begin<&Table::io_module_file_read_at>;
  table.io_module_file_read_ordered_begin = begin<&Table::io_module_file_read_ordered>;
  table.io_module_file_iwrite = start<&Table::io_module_file_write>;
  table.io_module_file_iwrite_all = start<&Table::io_module_file_write>;
  table.io_module_file_iwrite_shared = start<&Table::io_module_file_write_shared>;
  table.io_module_file_iwrite_at = start_at<&Table::io_module_file_write_at>;
  table.io_module_file_iwrite_at_all = start_at<&Table::io_module_file_write_at>;
  table.io_module_file_write_all_begin = begin<&Table::io_module_file_write>;
  table.io_module_file_write_at_all_begin = begin<&Table::io_module_file_write_at>;
  table.io_module_file_write_ordered_begin = begin<&Table::io_module_file_write_ordered>;
}

}  // namespace orrery::mpi::io

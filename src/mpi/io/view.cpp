#include "mpi/io/take_over.hpp"

#include <algorithm>
#include <span>

namespace orrery::mpi::io {

/// Each piece of the pattern comes again after each extent, until the file ends.
int find_end_of_view(ompio_file_t& state, MPI_Offset& end) {
  MPI_Offset size = 0;
  end = 0;
  if (const int error = mca_common_ompio_file_get_size(&state, &size)) return error;
  if (state.f_view_size == 0 || state.f_view_extent <= 0) return OMPI_SUCCESS;
  MPI_Offset bytes = 0;
  for (const iovec& piece : std::span(state.f_decoded_iov, state.f_iov_count)) {
    const MPI_Offset rest = size - state.f_disp - reinterpret_cast<MPI_Offset>(piece.iov_base);
    if (rest <= 0) continue;
    const auto length = static_cast<MPI_Offset>(piece.iov_len);
    bytes += rest / state.f_view_extent * length + std::min(rest % state.f_view_extent, length);
  }
  const auto unit = static_cast<MPI_Offset>(state.f_etype_size);
  end = (bytes + unit - 1) / unit;
  return OMPI_SUCCESS;
}

int find_byte_of_position(const ompio_file_t& state, MPI_Offset position, MPI_Offset& byte) {
  byte = state.f_disp;
  if (state.f_view_size == 0) return OMPI_SUCCESS;
  const auto size = static_cast<MPI_Offset>(state.f_view_size);
  const MPI_Offset before = position * static_cast<MPI_Offset>(state.f_etype_size);
  MPI_Offset rest = before % size;
  for (const iovec& piece : std::span(state.f_decoded_iov, state.f_iov_count)) {
    if (rest < static_cast<MPI_Offset>(piece.iov_len)) {
      byte +=
          before / size * state.f_view_extent + reinterpret_cast<MPI_Offset>(piece.iov_base) + rest;
      return OMPI_SUCCESS;
    }
    rest -= static_cast<MPI_Offset>(piece.iov_len);
  }
  return MPI_ERR_INTERN;
}

}  // namespace orrery::mpi::io

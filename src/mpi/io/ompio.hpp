// What 'ompio', the component that Open MPI usually chooses for a file, keeps about it.
#pragma once

#include "mpi/io/checks.hpp"

// This needs the configuration that the header above has brought in. One of the headers that it
// includes closes a block of C declarations that it hasn't opened.
#undef BEGIN_C_DECLS
#undef END_C_DECLS
#define BEGIN_C_DECLS
#define END_C_DECLS
extern "C" {
#include <ompi/mca/common/ompio/common_ompio.h>
}

#include <string_view>

namespace orrery::mpi::io {

inline bool is_ompio(MPI_File file) {
  const char* name = file->f_io_selected_component.v2_0_0.io_version.mca_component_name;
  return std::string_view(name) == "ompio";
}

inline ompio_file_t& state_of(MPI_File file) {
  return reinterpret_cast<mca_common_ompio_data_t*>(file->f_io_selected_data)->ompio_fh;
}

using Table = mca_io_base_module_2_0_0_t;

inline Table& calls_of(MPI_File file) {
  return file->f_io_selected_module.v2_0_0;
}

/// Whether the data is reached by the system's calls, and not through some library.
inline bool has_descriptor(MPI_File file) {
  return is_ompio(file) &&
         std::string_view(state_of(file).f_fbtl_component->mca_component_name) == "posix";
}

inline bool has_orrerys_pointer(const ompio_file_t& state) {
  return state.f_sharedfp != nullptr &&
         std::string_view(state.f_sharedfp_component->mca_component_name) == "orrery";
}

}  // namespace orrery::mpi::io

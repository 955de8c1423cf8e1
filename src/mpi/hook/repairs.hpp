// The repairs of Open MPI that the hook makes. Each file says what it mends.
#pragma once

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::hook {

// communicators.cpp
/// Returns whether the functions that do so could be wrapped.
bool mend_communicators();

/// MPI_Comm_create_group on Open MPI's own transports, whose messages have that tag. Open MPI's
/// would copy the parent's attributes and topology.
int create_from_group(MPI_Comm parent, MPI_Group group, int tag, MPI_Comm* result);

// datatypes.cpp
/// Returns whether the functions could be wrapped.
bool mend_datatypes();

// duplication.cpp
/// Open MPI has checked the arguments.
int begin_duplication(MPI_Comm parent, MPI_Comm* result, MPI_Request* request);

// external32.cpp
/// Must come before the program makes any datatype. Returns whether that worked.
bool mend_external32();

// fortran.cpp
/// Returns whether that worked.
bool mend_fortran();

// numbering.cpp
/// It has the arguments of `ompi_comm_nextcid`.
int find_number(MPI_Comm made, MPI_Comm parent, MPI_Comm bridge, const void* first,
                const void* second, bool sends_first, int mode);

/// Has Open MPI use that. Returns whether it could.
bool mend_numbering();

// ob1.cpp
/// Does nothing under another messaging component. Returns false if a function could not be
/// wrapped.
bool mend_ob1();

// preparation.cpp
/// Selects Orrery, unless the environment asks for another messaging component. A variable that is
/// set already stays. This must come before Open MPI opens its other components.
void select_orrery();

/// If the launcher has named an address, this removes the others of its interface from Open MPI's
/// list. It must come before the transports start.
void hide_other_addresses();

// tool_interface.cpp
/// For the start of MPI_Finalize. If the tool interface is open, this takes one more reference to
/// what that holds, which then lasts until the process ends.
void retain_tool_interface();

/// For the start of MPI_Init, which unloads the components that are not chosen. The libraries that
/// those share would go too, though an open tool interface still has their variables.
void retain_common_libraries();

// waiting.cpp
/// Does nothing unless the program has asked for MPI_THREAD_MULTIPLE.
void mend_waiting();

}  // namespace orrery::mpi::hook

// Corrects how floating-point numbers of 16 bytes are converted to and from "external32", where
// they are big-endian IEEE binary128. Open MPI garbles all of them.
#pragma once

namespace orrery::mpi::hook {

/// Must come before the program makes any datatype. Returns whether that worked.
bool mend_external32();

}  // namespace orrery::mpi::hook

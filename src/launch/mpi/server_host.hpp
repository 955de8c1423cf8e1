// What the servers for MPI's start-up need of the machine that runs them.
#pragma once

#include <functional>

#include "launch/job_plan.hpp"
#include "launch/mpi/names.hpp"
#include "wire/abort_note.hpp"

namespace orrery::launch {

/// How an MPI library asks its launcher for the job's shape. Open MPI speaks PMIx. MPICH and the
/// libraries derived from it speak PMI-1, unless they were built for PMIx.
enum class MpiProtocol : std::uint8_t { pmix, pmi };

/// Each is called on the event loop's thread.
struct ServerHost {
  /// Takes this machine's part of a fence. The server's `finish_fence` answers it.
  std::function<void(MpiProtocol, std::vector<std::byte>)> fence;
  /// Stops the whole job.
  std::function<void(const Failure&)> abort;
  /// A rank has connected, as MPI_Init does and Orrery's own library doesn't.
  std::function<void(MpiProtocol, Rank)> connected;
  /// The listener is called once, perhaps within this call, unless the job is being stopped.
  std::function<void(const NameRequest&, NameListener)> ask_for_name;
};

/// The failure of a rank that has called MPI_Abort or `orrery::abort`.
inline Failure aborted_by(Rank rank, int code) {
  return {wire::status_of_abort(code),
          fmt::format("rank {} aborted with code {}", rank.value, code)};
}

/// The other ranks can't tell a rank's two processes apart, and would wait for the wrong one.
inline Failure initialized_twice(Rank rank) {
  return {.reason = fmt::format("a process of rank {} called MPI_Init, though another has and is "
                                "not past MPI_Finalize",
                                rank.value)};
}

/// Given to MPI libraries as the value of a setting, which they print as they refuse it. So it has
/// no comma or colon, at which they would split it.
inline constexpr const char* no_server_notice =
    "(orrery run has no server for MPI in this job; give it --pmix on)";

/// The PMIx namespace of a job that has no server.
inline constexpr const char* no_server_namespace = "orrery-has-no-server";

inline constexpr const char* mixed_libraries =
    "the ranks use different MPI libraries, of which one speaks PMIx and another PMI";

}  // namespace orrery::launch

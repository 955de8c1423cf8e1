// What Open MPI must be told to run under this launcher.
#pragma once

#include "launch/job_plan.hpp"
#include "launch/mpi/server_host.hpp"

namespace orrery::launch {

/// Adds Open MPI's variables, except those that the user has set.
void configure_open_mpi(const JobPlan& plan, const LocalMachine& machine,
                        const wire::JobTable& table, bootstrap::Environment& environment);

/// Sets the variables that Open MPI documents for programs and their scripts.
void tell_place_as_mpirun_does(const wire::JobTable& table, Rank rank,
                               bootstrap::Environment& environment);

/// If another launcher has started this one, what it told Open MPI fits its job alone. This removes
/// that from this process's environment, so it must come before any thread.
void forget_choices_of_outer_launcher();

/// On its own transports, Open MPI waits for a rank that is stopped, as by a debugger. This has the
/// agents do the same for its windows, unless the user has chosen, or the program may count on
/// Orrery's promises. It changes this process's environment, so it must come before any thread.
void wait_for_stopped_mpi_ranks(const JobPlan& plan);

/// PMIx crashes for a user who has neither `HOME` nor an account. This too must come before any
/// thread.
void give_pmix_a_home(const JobPlan& plan);

/// A line that tells the user what carries the job's MPI messages.
std::string describe_mpi_transport(const JobPlan& plan, MpiProtocol protocol);

}  // namespace orrery::launch

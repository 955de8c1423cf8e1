// Makes both ends of each connection of Open MPI's TCP transport prove that they are of this job.
//
// Each begins with a greeting: the sender's name, and a fixed word of 16 bytes. Only that goes
// through `send` and `recv`. On its way the word is replaced by a proof.
#pragma once

namespace orrery::mpi {

/// `transport` is any address in its code. Does nothing under another launcher, whose ranks may
/// connect to other jobs.
void prove_greetings(const void* transport);
/// For a job in which some rank lacks these components. It must come before any connection.
void stop_proving_greetings();
bool greetings_are_proved();

}  // namespace orrery::mpi

# On Open MPI's own transports, an allreduce that one member is refused can succeed at others

**How it showed.** With `--mpi-transport open-mpi`, an allreduce that is refused at one member often gives others `MPI_SUCCESS` and a sum without that member's term.

**Found by.** The independent test of the fixes for Open MPI's own transports, by a model.

**Cause.** A member whose receive the Supervisor has cancelled goes on with the algorithm, and sends what it has. `Supervisor::leave` at the receiver looks only at `is_broken`, but notices are read in a progress function of low priority, which need not have run by then.

**Fix.** Once a communicator is broken at a member, that member's blocking collectives send nothing more there. A receiver then waits until it hears of the failure, so a call that succeeds has had only right terms.
Reading the notices before a call returns was argued and dropped: they travel on another communicator, so nothing orders them before the wrong term.

**Cost.** On these transports, each send passes through one more function.

**Test.** The case of this name.

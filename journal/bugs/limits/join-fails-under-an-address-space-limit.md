# Joining failed under a limit on address space

**How it showed.** Under `ulimit -v`, a second rank of a machine could not join, with an error that pointed at ptrace. `orrery doctor` could find the host fit.

**Found by.** The audit of 99c9612.

**Cause.** The agent has the same limit as its ranks, and mapped each rank's whole arena.

**Fix.** An arena takes at most half of a rank's address space. The agent maps arenas only up to half of its own, and reaches the others like any other memory. The doctor tries what a job can't do without.

**Cost.** Under such a limit, transfers from unmapped arenas cost what those from ordinary memory do. That was not measured.

**Test.** The case of this name. `Doctor.NoticesRealRestrictions` expected the doctor to reject 1 GB, under which a job now runs. It now expects that of `ulimit -f 100`, under which none does.

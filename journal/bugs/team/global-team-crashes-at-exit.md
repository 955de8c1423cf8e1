# Global team crashes at exit

**How it showed.** A program keeps its Team and Generation in globals, and returns from main without `finish`, as it would after bad input. It dies of SIGSEGV in their destructors, and the job gets the status 139 instead of the program's. So does one that opens an endpoint in a global's destructor.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** setting_descriptions (src/base/settings.cpp) keeps a static vector, which is made in the join and so destroyed before the program's globals. Destroying the Generation revokes it, the team's thread opens an endpoint for the next (JobHost::next_address), and Settings::from_environment reads the freed vector. By reading, a plain `exit` can race with that thread in the same way.

**Fix.** None has been tried. The finder's idea: Never destroy the library's statics. The others are `history` and `own_phrase` (bootstrap/placement.cpp), and those of PmixLibrary::load, find_installed, os::tune and Checkpoints::duties. mpi/mpi-finalize-in-a-global-destructor-crashes is the same mistake in MPI's components.

**Test.** The case of this name, which is marked as open.

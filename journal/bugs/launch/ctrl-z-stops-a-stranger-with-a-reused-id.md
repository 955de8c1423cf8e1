# Ctrl-Z could stop a process outside the job

**How it showed.** A rank was slow to stop. Its child ended meanwhile, and the id passed to another process of the host. The launcher stopped that one, and would never have resumed it.

**Found by.** A review of every signal that the launcher sends, by a model, after [two cases had been killed from outside](../../the-last-check-of-the-fixes.md#the-cases).

**Cause.** `suspend_children` lists a process's children, waits for up to 1 s until that process has stopped, and then signals by the list. Only a parent can be sure of an id, as it is the one to reap it.
Three more places signalled a rank's descendants by id, with far shorter gaps: the resumption, the kill of an MPI singleton, and the kill of a program that has outlived its wrapper.

The other signals of the launcher are sound. They go to a child that it has not reaped, or to a process group that holds one.

**Fix.** All four go through `signal_descendant`. It opens a handle of the process, then checks that the id is that of a descendant, and signals by the handle.

**Cost.** Each such signal reads one file of `/proc` for each generation. Not measured.

**Test.** The case of this name. The three shorter gaps have no test.

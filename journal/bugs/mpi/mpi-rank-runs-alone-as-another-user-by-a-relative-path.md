# MPI: rank runs alone as another user by a relative path

**How it showed.** `orrery run -- sudo ./app`, with an MPICH program, runs each rank as a world of one and ends with 0. Nothing is said. The same job is stopped with the reason if the program is named by its absolute path. The file is readable, and no interpreter loads it, so the open case doesn't cover this.

**Found by.** The independent test of the operator's tools, by a model.

**Likely cause.** src/launch/mpi/singleton_search.cpp, search_below, starts with the ancestry `{host_.launcher}`. That sets `group` to the launcher and leaves `last_inspectable` at 0. If the rank's own process can't be inspected, as sudo never can, `locate` in other_users.cpp looks in /proc/0/cwd, and `has_mpi` finds no file. The existing case has an inspectable `sh` in front of its relative path.

**Fix.** None has been tried. The finder's idea: Start with `{.group = child, .last_inspectable = host_.launcher}`. The same slip gives every Doubt the launcher as its group, so that `judge_ended` never finds one exempt. A wrapper that also changes the folder (`su - user -c 'cd d; ./app'`) would still be missed: either blame a process of another user whose file can't be found, or state that in docs/limits.md.

**Test.** The case of this name, which is marked as open.

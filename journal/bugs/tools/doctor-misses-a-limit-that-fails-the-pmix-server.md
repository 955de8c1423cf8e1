# The doctor missed a limit that failed the PMIx server

**How it showed.** Of 20 values of `ulimit -v` from 20 to 90 MB, 64 and 76 MB ended a job with "cannot register the job", in every run. The doctor passed it, and it ran under 62 and 68 MB.

**Found by.** The developer, while fixing [the same in the agent](../limits/agents-threads-take-the-room-of-its-ranks.md).

**Cause.** Two things in the launcher take room only if it is there, and then leave none for PMIx's shared segments: the stacks of threads that can be done without, at 8 MB each, and hwloc's plugins, one of which loads 35 MB.
The doctor's trial has 1 MB less, so it missed that. Mending the stacks alone had changed nothing.

**Fix.** Under a limit of less than 256 MB, the launcher's threads get small stacks, and hwloc loads no plugins. Of 51 limits from 16 to 300 MB, the job then ran under all from 24 MB up, and the doctor passed those from 32 MB up.

**Cost.** Under such a limit ranks inherit `HWLOC_PLUGINS_PATH=/dev/null`, unless it is set, so their hwloc sees no graphics cards.

**Test.** The case of this name.

# An MPI rank can run alone behind a socket

**Open.** It is what the [search for singletons](../../finding-singletons.md) still can't see, now that it [follows pipes and threads](mpi-rank-runs-alone-behind-a-daemon-or-as-another-user.md), and [whole pipelines](mpi-rank-runs-alone-behind-a-daemon-that-relays.md). It was found by that search's author, a model.

| The search misses | Because | What was tried |
|---|---|---|
| A process that a daemon starts and whose output that relays through a socket, as behind `docker run` or `ssh` | It shares nothing with the job, and may be on another host. All that the launcher can see is then the same as for a remote program without MPI, which must succeed. | A wider search killed an unrelated program, and stopped a sound job. Following a local socket to its daemon was not built: that has children for many callers, and nothing says which is whose. |
| An MPI without UCX, other than Open MPI 4, that an interpreter loads as another user, or whose file can't be read | The kernel hides its libraries and its memory. | Blaming any use of hwloc stopped a sound program. seccomp and `ptrace` keep the wrapper from changing the user. Preloaded and audit libraries and `perf_event_open` end at it. |
| A process that lives and ends while both the launcher and `singleton-watch` are stopped, and the rank is not | Nobody looks. Ctrl-Z and a frozen machine stop the rank too, and are safe. | All evidence that outlasts the process also blamed sound jobs, and each way to hold the process broke some. |

A program that itself links MPI or Orrery is not searched, as it has no wrapper. If it clears its own environment before `MPI_Init`, it has asked to be a singleton.

**Test.** The case of this name shows the first.

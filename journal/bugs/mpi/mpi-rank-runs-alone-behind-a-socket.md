# An MPI rank can run alone behind a socket

**Open.** It is what the [search for singletons](../../finding-singletons.md) still can't see, now that it [follows pipes and threads](mpi-rank-runs-alone-behind-a-daemon-or-as-another-user.md), and [whole pipelines](mpi-rank-runs-alone-behind-a-daemon-that-relays.md). It was found by that search's author, a model.

| The search misses | Because | What was tried |
|---|---|---|
| A process that a daemon starts and whose output that relays through a socket, as behind `docker run` or `ssh` | It shares nothing with the job, and may be on another host. All that the launcher can see is then the same as for a remote program without MPI, which must succeed. | A wider search killed an unrelated program, and stopped a sound job. Following a local socket to its daemon stopped one too, as below. |
| An MPI without UCX, other than Open MPI 4, that an interpreter loads as another user, or whose file can't be read | The kernel hides its libraries and its memory. | Blaming any use of hwloc stopped a sound program. seccomp and `ptrace` keep the wrapper from changing the user. Preloaded and audit libraries and `perf_event_open` end at it. |
| A process that lives and ends while both the launcher and `singleton-watch` are stopped, and the rank is not | Nobody looks. Ctrl-Z and a frozen machine stop the rank too, and are safe. | All evidence that outlasts the process also blamed sound jobs, and each way to hold the process broke some. |

A program that itself links MPI or Orrery is not searched, as it has no wrapper. If it clears its own environment before `MPI_Init`, it has asked to be a singleton.

**Following sockets** was built as 924d0160, and removed again. It asks the kernel for the other end of each local socket that a rank holds, and inspects the children of the process that has that. As behind a named pipe, it takes two copies of a program to stop the job.

| Job, 8 runs each | Without it | With it |
|---|---|---|
| A daemon runs each rank's MPI program, and relays its output | 8 ran alone, with the status 0 | 8 were stopped |
| Ranks without MPI each call a service, which runs a serial MPI tool for its own ends | 8 ended with 0 | 8 were stopped |

**No search can fix this.** Those two jobs have the same command, processes, descriptors and environments. They differ only in whether the user meant the four programs to be one world, so whatever stops one stops the other.
Behind `ssh`, the launcher can't even see the program. Only the user could tell them apart, by saying that the job is an MPI job.

**Test.** The case of this name shows the first row of the first table. It first requires the sound job to succeed, so a fix that stops both doesn't pass.

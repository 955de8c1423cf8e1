# Finding singletons

**The problem.** [A wrapper that clears the environment](bugs/mpi/mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment.md) makes each MPI rank a singleton, a job of one rank that never calls the launcher.
The cure must not fail or slow a program that isn't MPI, one that only links MPI, a serial tool that a rank runs, or an inner `mpirun`.
Nor may it break `sudo`, a debugger or a sanitizer.

**The choice** is to search `/proc` whenever somebody reads the processors' topology. That changes nothing in the ranks, and needs no privilege. It is a race, which the search wins by the length of `MPI_Init`.

## The other options

Each was built as a small prototype and run on Linux 7.3, as an ordinary user where that matters. A setuid program stood in for `sudo`.

| Option | What it gave | Why it lost |
|---|---|---|
| Judge afterwards: inotify has queued a reading of the topology, and the rank ended with 0 without a call | It caught the singleton, also as another user. | It equally blamed a script that ran `lscpu`, and a program that only slept while an unrelated MPI program started on the host. |
| fanotify, which names the reader | As root, the process's id. | An ordinary user gets the id 0. Root can inspect the process anyway, and the id of an ended one says nothing. |
| What `MPI_Init` creates or looks for, by `strace` on MPICH 4 and 5 and Open MPI 4 | Files in `/dev/shm` and `/tmp`, and files of settings. | MPICH 4 creates only UCX's segments, with random names, and reads no settings of its own. The other libraries' settings are in `/etc` or the home folder, and so not one job's. |
| A seccomp notification on `exit_group` | It held each process until its memory could be opened, with no race. | An ordinary user needs `no_new_privs`, and the setuid program then kept its caller's id. As root that worked, but a rank's own listener failed with `EBUSY`. |
| `ptrace`, as `strace -f` | It sees every call. | The setuid program kept its caller's id, LeakSanitizer ended with a fatal error, and gdb could not start its program. |
| `LD_PRELOAD` of a library that puts the variables back | Behind `env -i`, the stripped program ran as one job. | AddressSanitizer refused to start. A static wrapper and the setuid one passed it by. Where the file is missing, as in a container, each program prints an error. |
| The same as `LD_AUDIT` | The same, and AddressSanitizer ran. | ThreadSanitizer's library could not be loaded. The same wrappers passed it by. 500 starts of `true` took 0.77 s instead of 0.61, in one run each. |
| inotify with `F_SETSIG`, so that the kernel itself stops the rank until the launcher has looked | A hold that needs no privilege. | An unrelated MPI program on the host made a rank's `epoll_wait` fail with `EINTR`. |
| `perf_event_open`'s records of mappings | They outlast the process, and named MPICH's library. | They did so too for a program that only links it, and showed nothing behind the setuid program. |
| Search beyond the launcher's descendants, for what a daemon starts | It finds those. | It killed an unrelated singleton, and stopped a job of `sleep`. Nothing tells the two apart. |
| Blame any process of another user that loads the topology, for what an interpreter loads | It needs no look at the program. | It stopped a program that only uses hwloc. |

Looking for an MPI program in the wrapper's arguments would blame `env -i ./work without-init`, which the cases require to succeed.

## The search

**The evidence** has two parts. `/proc/PID/environ` lacks what the process's library needs to find any launcher, so an inner `mpirun` passes. A Python script can remove the variables from its own process, so
once a process of the job has loaded MPI, the launcher also follows its `environ` through its memory. And the library's own variables, in `/proc/PID/mem`, show that `MPI_Init` has begun.
Open MPI exports `ompi_mpi_state`, and a static MPICH has `cvar_table` in its symbol table. A shared MPICH exports nothing of the kind, so the launcher counts the bytes of its BSS that are not zero:

| Library | Loaded | After `MPI_Initialized` and `MPI_Get_library_version` | After `MPI_Init` | After `MPI_Finalize` |
|---|---|---|---|---|
| MPICH 4.0.2 | 0 | 0 | 3,314 | 3,215 |
| MPICH 5.0.2 | 16 | 26 | 4,781 | 4,353 |

**When to look.** A timer alone would have to tick every few milliseconds for the life of every script. inotify on the MPI libraries needs their paths, and fires before `MPI_Init`. MPICH 4 and 5 and Open MPI 4 were traced, and read
`/sys/devices/system/cpu/cpu0/topology` through hwloc, inside `MPI_Init`, so one watch there serves them all. After each event a timer backs off from 1 ms to 4 s, by a quarter each time.

**Wrong guesses.** The first version took a static MPICH's `MPIR_Process` as the sign, and doubled its pause. But that structure is set late in `MPI_Init`, when the pause had grown longer than the rest of the program.
Both were changed together. The table counts jobs that ended with 0, of two ranks of the shortest MPI program behind `env -i`, on four cores of a busy host.

| Library | First version | Now | Now, beside 16 spinning processes |
|---|---|---|---|
| MPICH 4, static | 12 of 30 | 0 of 30 | 0 of 16 |
| MPICH 4, shared | 0 of 30 | 0 of 30 | 0 of 16 |
| Open MPI 4 | 0 of 15 | not run | 0 of 16 |

## Where symbols, rights or time are lacking

**A stripped static program** still has the names of its library's settings among its constants: 896 with `MPIR_CVAR_` in MPICH 4.0.2, and 131 with `ompi_` in a static build of Open MPI 4.1.4. `MPI_Init` copies them to the heap early.
The heap had none before that call. After it there were 544 (MPICH 4), 684 (MPICH 5), 24 (Open MPI 4) and 40 (Open MPI 5). A static, stripped `ompi_info` has them too, and was blamed until the search left that name out.

**Another user's process** shows only its command and its status. The launcher serves no other user, so the environment doesn't matter, and an inner launcher is known by its name.
Threads and shared memory were tried as signs of `MPI_Init`, and lost: only UCX names its thread, and Open MPI had no shared memory. But all four libraries open `/proc/self/cpuset` through hwloc.
That file belongs to one process, and anybody may watch it. The kernel makes its inode when it is first named, so the inode's time and number also show an opening from before the watch.
The process is blamed if its program has an MPI too. That is wrong only for a program of another user that links MPI, never calls it, and uses hwloc, or whose folder in `/proc` somebody has just listed or read.
The launcher may have no right to kill the process, but the job fails and says why.
A process that keeps the user and changes only the group is as unreadable, but may join the job. It is blamed once it has ended without a call.

**A paused launcher** no longer matters, as the search has a process of its own. The launcher wakes that if it is stopped, and searches by itself if it is killed.

These are the jobs that ended with 0, of two ranks of the shortest MPI program, on a busy host. Every other one gave the reason.

| Behind `env -i` | Before | Now, on four cores | Now, on one core beside four spinning processes |
|---|---|---|---|
| MPICH 4, static and stripped | 3 of 3 | 0 of 20 | 0 of 8 |
| Open MPI 4, static and stripped | not run | 0 of 10, on one core | not run |
| MPICH 4, with the launcher stopped | 3 of 3 | 0 of 20 | 0 of 8 |
| MPICH 4, as another user | 3 of 3 | 0 of 20 | 0 of 8 |
| The stripped MPICH 4, MPICH 5, Open MPI 4 and Open MPI 5, as another user | 3 of 3 each | 0 of 20 each | not run |

## The cost

A program that links MPI or Orrery itself is not watched, nor is a job of one rank. These are the median and the range in ms, of the two versions in turn on the same busy cores, while the launcher did the search itself.

| Job | Runs | Without the search | With it |
|---|---|---|---|
| `sh -c true`, on two machines | 30 | 194 (178 to 346) | 194 (140 to 340) |
| `sh -c 'sleep 0.1'`, on two machines | 30 | 294 (279 to 441) | 296 (284 to 361) |
| Eight ranks of the shortest MPICH program, behind `sh -c` | 10 | 547 (531 to 629) | 593 (492 to 654) |

With the watcher, the last job was timed again, 11 times each in turn on an overloaded host. It took 612 (447 to 872) with no search, 754 (557 to 978) with the search in the launcher, and 706 (545 to 1119) now.

**What is left** after [two further signs](bugs/mpi/mpi-rank-runs-alone-behind-a-daemon-or-as-another-user.md) has [an open case](bugs/mpi/mpi-rank-runs-alone-behind-a-socket.md). Intel MPI was not tried.

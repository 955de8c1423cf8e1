# Finding singletons

**The problem.** [A wrapper that clears the environment](bugs/mpi/mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment.md) makes each MPI rank a singleton, a job of one rank that never calls the launcher.
The cure must not fail or slow a program that isn't MPI, one that only links MPI, a serial tool that a rank runs, or an inner `mpirun`.

| Option | Outcome |
|---|---|
| Look for an MPI program in the wrapper's arguments or script | Argued only. It blames `ldd ./app` and `./app --help`, and misses a name that is computed. |
| A seccomp notification on `execve` | Argued only. It has no race, but without privileges it needs `no_new_privs`, which breaks `sudo` and setuid container runtimes in every script. A signal can fail the waiting `execve` with `EINTR`, and a process can have only one listener. It also sees linking, and not `MPI_Init`. |
| `ptrace` on the wrapper | Argued only. It breaks debuggers, LeakSanitizer and setuid programs. |
| A preloaded library that puts the variables back | Argued only. The job would even run. But AddressSanitizer refuses to start behind it, containers complain of the missing file, and static wrappers pass it by. |
| `perf_event_open`'s records of mappings | Argued only. Debian forbids it to ordinary users, and it shows no environment. |
| **Search `/proc` when somebody reads the processors' topology** | Chosen. It changes nothing in the ranks, and needs no privilege. It is a race, which the launcher wins by the length of `MPI_Init`. |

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

**The cost.** A program that links MPI or Orrery itself is not watched, nor is a job of one rank. These are the median and the range in ms, of the two versions in turn on the same busy cores.

| Job | Runs | Without the search | With it |
|---|---|---|---|
| `sh -c true`, on two machines | 30 | 194 (178 to 346) | 194 (140 to 340) |
| `sh -c 'sleep 0.1'`, on two machines | 30 | 294 (279 to 441) | 296 (284 to 361) |
| Eight ranks of the shortest MPICH program, behind `sh -c` | 10 | 547 (531 to 629) | 593 (492 to 654) |

**What is left** has [an open case](bugs/mpi/mpi-rank-runs-alone-unseen-behind-a-wrapper.md). Intel MPI was not tried.

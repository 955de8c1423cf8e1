# A quicker CI

**The problem.** `make test` took 17 to 25 minutes, and there was no shorter check for a merge. One release build takes 67 minutes of CPU time, of which the core's tests take a quarter.

| Option | Measured, on a loaded host | Taken |
|---|---|---|
| Build the cases' programs once, by CMake | 338 programs are built beside the rest, and no longer inside the cases' lanes of four cores. A case on the simulation now takes under a second, after a compile of about 15. | Yes |
| Precompiled headers for the tests | Parsing is 6.6 of the 15.1 s that one file of the core's tests takes. The gain of the whole build was not timed by itself. | Yes |
| Run the tests that only compute on all cores, and apart | They take 75 to 133 s for each preset, side by side. | Yes |
| `-O1` or `-O0` for tests | The same file took 15.5 and 11.3 s. | No |
| fmt as a shared library | It saves 0.6 to 3.9 s for a file, but every user's program would load one more library. | No |
| Unity builds | Argued only. The tests' anonymous namespaces reuse names. | No |
| Build or lint beside the tests with real processes, or run more cases at once | Argued only. Those tests hold Orrery to deadlines. | No |

A case compiles its own program when it is run by hand or against another checkout, with the same script that CMake calls. So a new case can still be shown to fail on old code.

**What is left.** The cases sleep for most of their 2,850 s, which is six minutes on eight lanes. The tests with real processes take longest under ThreadSanitizer.

## What could fail by chance

| Suspect | Found, on a crowded host | Done |
|---|---|---|
| Two runs of `ctest` on one build, as in `make gate` | Both wrote the lists of tests at once: 737 tests of the core were listed as 1,363. | The lists are written once, beforehand, and no longer within CMake's 5 s. |
| `busy-rank-is-declared-stopped` | It showed [another bug](bugs/membership/busy-rank-starves-its-agent.md) by chance. | It is now two cases. |
| The galaxy's test of losses, which once failed after 93 s under AddressSanitizer | It passed 36 runs of 36 there. The guess that it hangs if its faults come after the last step was wrong: 12 runs of 12 passed so. | Nothing. The failure is unexplained. |
| `MpiCollectives` under ThreadSanitizer | The slowest took 21 s of its 60. | Nothing. |
| `agent-runs-out-of-endpoints` | It took 136 s, 188 s under a profiler, and over its limit of 200 s, which skips it. Two walks over all seats take a tenth of the samples, and the kernel has most of the rest. | Nothing. |

## With 645 cases

CI took 45 minutes with 470 cases, and runs twice for each submission, in fresh clones.

| Change | Why |
|---|---|
| ccache goes by paths within the checkout, also for Open MPI 5 | A clone in another folder had found nothing. The core's tests still missed, until their precompiled header was named without its full path. |
| clang-tidy skips an input that has passed | A few files took 16 s, and then 1 s. A finding that was planted in a header was still reported. |
| Each preset's computing tests start when it is built, and each build gets half of the cores | Five builds had each started a job for every core, and the tests had waited for the slowest. |

The first run with these took 32 minutes, beside other work and with nearly all of the product to compile: 14 to build, lint and run the computing tests, 9 for the tests with processes, 1 for the faults and 8 for the cases.
The changes were not timed apart, and the 45 minutes may be of another host.

Of the suspects above, [the galaxy's test](bugs/tools/galaxy-test-outruns-its-reference.md) now has a likely cause. `agent-runs-out-of-endpoints` has a flat profile, and now limits each open instead of their sum.
Two further causes of failures by chance were [in the matcher](bugs/matching/first-loss-indexes-every-receive.md) and [in the cases' clean-up](bugs/tools/case-kills-a-reused-process-id.md).

`mpi-is-told-less-of-its-host-than-under-mpirun` failed by chance once "cannot run" was no skip any more. The first guess, that two mpiruns remove each other's session folder, did not show in 289 starts.
The case makes mpirun's file of ranks from lines that two ranks print. In all 13 failures of 115 runs, rank 1 came first, which mpirun refuses. With the lines sorted, 119 runs of 119 held.

## What each set of tests covers

### Testing

`make test` keeps what it has compiled and linted in `~/.cache`, by content, so a fresh clone repeats only the work for what has changed. Every test runs each time.
It needs about 20 GB of free disk for `build/` and that cache. A failed `make faults` leaves up to 8 GB of records besides.

### The simulation

`tests/sim` runs the production core on a simulated clock and network, under random work and faults, and checks every promise.
`ctest -L sim` runs 3,000 seeds of 2 to 40 machines and three of 500 (200 and one under the sanitizers), some hundreds for each kind of fault, and the incast and pinning scenarios.
A failure prints its seed, and `build/release/tests/simulate --verbose --seed N` replays it exactly. The tests under `tests/core` use the same
world, so none depends on the host's speed. [tests/sim/README.md](../tests/sim/README.md) has the rest.

### Every request against every event

`ctest -R ^requests` tries each kind of request, at both its ends and two lengths, on cold and warm endpoints, against a freed allocation or other handle, a drop, a cancel, a leave, a fork, a bad buffer, no memory, a lost peer and a replaced agent.
A new kind gets a row in `tests/rank/requests/kinds.cpp`, and a new rule a test in `events.cpp`.

### The costs of small operations

`ctest -L costs` holds a message, a read and a short allreduce to a number of system calls and to a path, past the agent or through it. It does so within a machine and between two, in C++ and in MPI.
It counts the calls of the application's thread, but for those that only wait or poll, and not the agent's. The budgets are in `tests/costs/native.cpp` and `mpi.cpp`.

### Orrery as a guest

`ctest -L guest` runs native, C, team, provider and MPI programs with large thread-locals, under floating-point traps and rounding, other locales, `atexit`, small stacks and forks.
It also reads the libraries' code for destructors of globals, and for threads that aren't a `QuietThread`.

### Open MPI 5

`make open-mpi-5`, as root, installs a Debian 13 under `build/debian-13`, builds Orrery there, and runs MPI's tests and its cases on files, datatypes, collectives and waits. It is part of `make test`.
`MPI_5_CASES=^mpi` runs all those cases, and `tools/with-open-mpi-5.sh COMMAND` anything else.

### Verbs

`make verbs` boots an emulated guest with Soft-RoCE, and runs the conformance tests, Larkspur, MPI and faults there. It needs four cores, and no root. `make test` runs a short form, for which two do.

CMake finds the lines by which cases name their programs, and builds all of those once before `make cases` runs any. Each case gets four cores of its own. One that reaches no verdict fails, even if it is open.

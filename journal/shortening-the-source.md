# Shortening the source

New features needed room, so `src` was searched for code that could go with no behaviour, promise or speed lost. The aim was 1,200 lines. About 750 went, and no mechanism. [A second pass](#a-second-pass) took 500 more, and two speed rules.

## What went

| What | Lines, roughly |
|---|---|
| Twenty parts of the engine each declared, took and stored the same references. They now derive from `EnginePart` | 170 |
| Several readers of `/proc`, and second copies of `LoadedLibrary` and of small helpers. `base/proc_files.hpp` is the one reader | 160 |
| The provider wrote out each spelling of each transfer, such as `fi_send` and `fi_sendv` | 105 |
| Second copies of the non-temporal copy, and of the reading of a component's setting | 60 |
| Wrappers of the sanitizer's own macros, an unused lock, and unused includes | 65 |
| Headers in `src/mpi` that declared a function or two each. This is only the frame of each file, and no logic | 190 |

The simulation's verbose output for 60 seeds was the same before and after `EnginePart`, in all of its 117,450 lines.

## Two speed rules, switched off together

`Engine::take_shortcut` (48 lines) and `BacklogGrace` (61) were removed in df980694 and b32367fd, and restored in the next two commits. The figures are the median ms that Larkspur adds to a step, for seeds 1 to 4, with the builds in turn.

They are from four cores of a busy host. A run on a quiet machine was lost, as the candidate didn't compile. So they show a direction at best, and can't tell the two rules apart.

| Machines x ranks | Workload | With both | With neither |
|---|---|---|---|
| 1 x 4 | 50 ms of compute | 68, 50, 54, 66 | 58, 53, 62, 60 |
| 1 x 4 | `--halos 30000` | 133, 135, 148, 159 | 146, 168, 146, 154 |
| 2 x 2 | `--halos 30000` | 302, 260, 263, 231 | 308, 267, 251, 269 |
| 2 x 2, at 3 Gbit/s | `--halos 60000 --scale 0.25` | 286, 272, 275, 268 | 296, 267, 289, 280 |

With many halos, the means are 3 to 7% worse without them. That is within the spread, but it agrees with [the earlier figures](switching-off-each-mechanism.md). Both stayed at first, and went in the second pass.

## What else was kept

None of these was switched off. The reasons are argued, or come from earlier pages.

- **Lanes for bursts of 32 to 64 KB.** The rule has eight lines, and applies only with eight lent cores, which were not to be had. It has gained 1 to 6%.
- **`FirstUses`.** The choice that it makes is documented, and [it pays on cards that charge for a registration](choosing-a-protocol.md). Two sweeps of fresh buffers under `infiniband-100`, on four cores of a busy EPYC, again found no fixed choice that is safe: always pulling would be 1.50 and 1.12 of the best at 1 MB, and always copying 1.00 and 1.14 at 4 MB. On more cores, copying has been up to 1.66.
- **Previews.** They could go if a rank gave credit only for memory that it holds. But the news of a loss can need 208 bytes for each message that is queued, so no fixed reserve covers it. What `docs/memory.md` promises to a rank that is out of memory would weaken.
- **`Collector` as a purpose of `Pull`.** It has states and batches of its own, which would move into `Puller` and not go.
- **`mpi/pml/redirection.cpp`, beside `mpi/detour.cpp`.** Only the first copes with breakpoints in a prologue, and with other processors.
- **Fallbacks for old kernels.** All are for Linux 5.3 or later, which is supported.
- **A macro for passing errors on.** It would save lines, and hide returns.

## A second pass

Several engines in an agent needed room too. This pass read the code for second ways of doing one thing.

| What | Lines, roughly |
|---|---|
| `Engine::take_shortcut` and `BacklogGrace`, on the figures above. They were not timed again | 110 |
| The table of closed contexts had its own runs. It now uses `Runs` | 20 |
| The parts of the failure detector each held the same references. They now derive from `DetectorPart` | 60 |
| The team's codec listed the fields of simple structures, which it now finds | 25 |
| `MemoryMap` had one path for rights and another for files | 20 |
| The doctor's own reader of `/proc/stat` | 30 |
| In `src/mpi`: second ways to call a collective, to wrap a Fortran binding, to note a picked request and to make a memory file. A distributed graph's arcs now travel in one exchange | 145 |
| Second names for the clock, repeated includes, wrappers of one call, and bans on copies that a member already forbids | 95 |

These were read and kept:

- **The undoing of interpositions and redirections.** Open MPI may unload the component.
- **The shared pointer's own split calls.** A program may exclude the component for files, which otherwise replaces them.
- **Code for Open MPI 5 alone.** It could not be compiled on the host.

Searches for unused functions and fields, and for similar functions, found next to nothing else. A much shorter source needs a decision to drop a feature.

## A third pass

Shards for threads and several cards needed room. The aim was 1,000 lines, and **715 went** (59cb5c66). Only 71 of them were statements or declarations.
The rest were the frames of files: 194 includes and pragmas, 148 lines of namespaces, 263 blank lines, and 39 comments, most of which explained an order of includes that no longer matters.

About 30,000 lines were read whole: the launcher, the command, the provider, the C interface, layouts, `bootstrap`, `base`, the agent's insight, most of `ipc`, and Open MPI's hook, files and operators.

| What | Kind |
|---|---|
| `src` has 56 files fewer. A helper with one user went into that user's file, and small files of one subject became one | Frames |
| Some thirty files of `src/mpi` each included Open MPI's internal headers in a fixed order. `mpi/open_mpi.hpp` now does, and each file of the components has been parsed with the headers of Open MPI 5 too | Frames |
| Each of the provider's seven objects had its own table of basic calls. `Object` now makes it | Logic |
| Each call that is put around one of a file's kept its predecessor in its own way. They share `put_around` | Logic |
| Reporting a failure and returning its status is one call, and a hand-written parser and a formatter gave way to the shared ones | Logic |

These were tried and undone:

- **Fifteen further folds,** for about 220 lines. Each left a file with two jobs, such as the provider's fabric with its event queue, or the event loop with the job's clock.
- **The wrappers of `mpi/exports.hpp` for interpositions too.** That saved 15 lines, and turned plain functions into generic lambdas.

These were read and kept, by argument:

- **The undoing of interpositions,** again. The library is never unloaded, but some wrappers use the messenger, which MPI_Finalize destroys.
- **Three searches for a communicator's number,** in `hook/numbering.cpp`, `hook/duplication.cpp` and `pml/creation.cpp`. One blocks, one must not, and one has no communicator to agree on.
- **Libraries for ELF files, HTTP and splitting text.** Each would replace a few dozen lines at most, and the first two are new dependencies.

A search for includes that nothing uses found under 90 doubtful ones among 4,900, and one for functions that only tests call found one.
What stands in the way of the aim is that the remaining code is behaviour. The largest part that could go with a single feature is the search for MPI singletons, at about 1,200 lines.

## A fourth pass

`src` was about 300 lines over its limit, and a little more than that went. **Only 5 of them were logic:** two hand-written roundings in `mpi/osc`, which now call `round_up`.
The rest were the frames of files, and declarations that a definition repeated.

- Twenty-two small classes or sets of functions, most with one user, had a header and a short source. Each is now written once, in its header. Their statements are unchanged.
- `Balancer` and `Repairs` went into the files of their only users, and two headers of one declaration each into their neighbours.

About 15,000 lines were read for logic that could go: the collectives, `mpi/osc`, the team's driver and disk, reruns, starting on many hosts, the evener and verbs.
They had no trial switch, unreachable branch or code for an old version. `core/message`, `core/transfer` and most of the team's protocol were only searched, for unused names and repeated lines.

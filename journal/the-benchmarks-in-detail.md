# The benchmarks in detail

[The manual](../docs/benchmarks.md) says what the benchmarks measure. This page has their exact methods, and the keys of their JSON. [The deadline](observing-the-deadline-without-helping.md#the-deadline) has a page of its own.

## The Larkspur step

Larkspur is a particle simulation for 4,000 ranks on 500 machines. The benchmark keeps its traffic
and replaces its physics with a fixed amount of arithmetic. In one step, each rank has:

| | How many | Sizes | With whom |
|---|---|---|---|
| Halos | 3,000 sent, as many received | 16 B to 4 KB, each doubling equally likely, so half are under 256 B | Up to 24 neighbours on other machines, who get 70%, and 8 on its own. In each set the n-th busiest gets 1/n of the busiest's. |
| Blocks | 3 sent | 8 to 256 MB, Pareto, mean 24 MB. One rank in 24 sends a full 256 MB. | Random neighbours. One block, of at most a third of the rank's bytes, stays on the machine; 83% of all bytes cross. |
| Reads | 8 chains of 250 | 64 B to 4 KB | 70% cross machines, and a third go to three hot ranks. The first word of each node decides the next. |
| Compute | Work worth 400 ms of CPU, in pieces of 50 us | | |

An MB of a size is 2^20 bytes; a GB of a rate is 10^9. The step starts from a barrier:

1. Post nine tenths of the receives, then the halos, the blocks and the first read of each chain.
2. Compute. After each piece, follow the chains whose read has finished, except during the
   **silence**: 200 ms without a library call, which starts anywhere in the first half, at a
   different point for each rank and step.
3. When the silence ends, which is the first chance after the middle, post the other receives.
4. Finish the chains, wait for everything, and join in an allreduce.

A tenth of the halo receives are wildcards, half for the source and half for the tag. Halos share
four tags, so order decides most matches, and one message that overtakes another is an error.

A tenth of the block receives are late too, on any rank. One whose silence ends with its compute
posts them as the compute ends, and no library can hide such a block: the p99 then measures how fast
one large block moves. `--late-blocks-with-slack` gives the late blocks only to ranks with a quarter
of their compute left, and [the journal](measuring-a-step.md) says what that changes.

The constants are in `bench/larkspur/plan.cpp`, and are frozen: with others, no two figures in the
journal could be compared. For small hosts, `--scale` shrinks the blocks and the counts, and
`--compute-ms` sets the work. To check that nothing is fitted to this one shape, there are
[variations](varying-the-step.md):

| Experiment | Option | |
|---|---|---|
| `hot-ranks` | `--hot-ranks` | One rank in eight is sent much more. |
| `late-receives` | `--late-share 0.5` | |
| `fresh-buffers` | `--fresh-buffers` | New pages in every step, still touched beforehand. |
| `deep-queues` | `--backlog 100000` | So many messages, and as many receives, wait at each rank throughout. |
| `long-chain` | `--chains 1` | 2,000 reads in a row. |
| `threads` | `--threads 4 --cores-per-rank 4` | Each thread takes a whole step, in its own context, through its rank's one endpoint. Two ranks on each machine. |

They run in the full setting. `--far-reads` sends the remote reads that are not hot to any rank of the job. `make compare` has three further groups, which run only if `--experiments` names them:

| Group | Workloads |
|---|---|
| `pairs` | Every two variations together. |
| `heavy` | One part of the step much heavier: `--halos 30000`, `--reads 20000 --chains 80`, `--block-pieces 100`, `--halo-bytes 65536`, `--node-bytes 65536`, or `--untouched-pages`. |
| `drawn` | Ten in which those options, `--tags`, `--wildcard-share` and the variations without threads or backlog are drawn at random. |

## The step ratio

A step's ratio is the slowest rank's step time, over the most CPU time that any rank spent in that
step's pieces of compute. At 1.00, communication is free. The figure that matters is its 99th
percentile, which takes 300 steps.

Traffic could also slow the compute down, which the ratio would hide. So every fifth step, or some
twenty spread over a long run, is preceded by the same work with no traffic, and both compute times are reported. A warm-up step,
which opens the connections, is verified but timed apart. Where the link is too slow for the
compute to cover the traffic, `--link-gbit RATE` divides by the busiest machine's wire time
instead, and says for how many steps.

The **reference setting**, and the default on 32 cores, is three simulated machines with 8 ranks on
10 cores each. The **full setting** is `--cores-per-machine 8`, with a rank on every core. The **short setting** adds `--compute-ms 10 --scale 0.025` to that.
The **dense setting** is two machines of 15 ranks on 16 cores. A rank needs up to 1 GB.

## Where the time goes

orrery bench larkspur --phases --steps 20 --link-gbit 25

adds a table to the report, and `phases` to its JSON. It works on one host or on real machines, and in `orrery-bench-openmpi` and `orrery-bench-mpich`, but not with `--threads`.

| Part | Key | What it gives |
|---|---|---|
| The limit | `limit_ms`, `limits` | The longest of three times: the mean compute, with half a round trip for each eightfold of machines; the silence, with a round trip for each remote read of a chain; and the busiest machine's bytes at `--link-gbit`, which `orrery bench tcp` can measure. |
| Phases | `finished`, `long_tail_ms` | When half of the machines, 90% and the last had finished each phase, as medians over the steps. A rank waits for reads, halos and blocks in that order, and only after its compute. |
| Time spent | `spent` | The mean rank's time until 90% had their blocks, from its clocks and the scheduler's counts. The parts add up to that time. |
| Cores | `core`, `machine` | The kernel's counts of interrupts, stolen time and disk waits, and the CPU time of the agent and the library's threads. |
| The last ones | `last_rank`, `reasons`, `causers` | For the last tenth of the machines, the part in which the last rank most exceeded the median rank. A wait is put down to a slow machine if either end lost 15% more of its time than the median machine. |
| Single requests | `reads`, `halos` | The median and p99. A read lasts until the rank sees it done, and is left out if it ended in the silence. Of halos with early receives, 32 for each rank are timed from the send until their bytes are in place. |

The machines' clocks are matched after every step, and `clock_error_ms` bounds what is left. Where machines are small or unequal, `--sleep-compute` lets the ranks sleep through their compute
and look at their reads every 2 ms, and `--own-work-rate` gives each rank the work that its own core does in `--compute-ms`.

## The other scenarios

These run between the first rank and the last, so the layout decides whether they cross machines.
Each reports the median of its steps.

| Scenario | What is timed | Figures in `--json` |
|---|---|---|
| `incast`, `pinning` | 1,000 senders at one rank, and 12 GB of buffers through the pin budget | in [memory.md](../docs/memory.md) |
| `recovery` | [Larkspur with checkpoints, and the loss of a machine](../docs/benchmarks.md#recovery) | below |
| `tail` | Larkspur in a team with a spare, which saves every 20 steps and whenever [a slow machine](../docs/recovery.md#slow-machines) is to be replaced. It stages no fault. With `--in-job`, all machines beyond `--machines` are spares. | `step_ms_p50`, `pauses`, `longest_pause_s`, `latest_step_ms_p50` |
| `latency` | Up to 1,000 round trips of `--bytes` (16), each between buffers of its own | `one_way_us` |
| `rate` | Each rank of the first half sends windows of 64 messages of `--bytes` (16) to one of the second half, which answers each window. With `--threads`, each thread does so, in its own context or with `--one-context`. | `million_messages_per_s`, of all pairs |
| `stencil` | All ranks compute for `--compute-us` (20), exchange six halos of `--bytes` (512) and make two allreduces. A machine is a block of the grid. Filling and checking the halos is part of the step. | `step_us_p50`, `step_us_p99` |
| `collectives` | Barriers, allreduces, broadcasts and alltoalls of several lengths, in batches with new data for each call. Then a 64 MB allreduce is started before `--compute-ms` of compute. `--case` lists others, of any collective and length, as in `barrier,gather_16kb,overlap`. | `barrier_us`, `allreduce_1mb_us` and so on; `overlap_left_us` |
| `burst` | 2,000 messages of 256 B into posted receives, until the receiver answers | `million_messages_per_s` |
| `read` | Each 256 B read from a rank that computes and makes no call | `read_us_p50`, `read_us_p99` |
| `busy-read` | The same, for as long as 512 MB of blocks flow each way | the same, and the blocks' `gigabytes_per_s` |
| `block` | One 256 MB message, until the receiver answers. The CPU time is that of all threads of the ranks and agents, polling included; with `--bind machine` they sleep instead. | `gigabytes_per_s`, `cpu_s_per_gb`, `rank_cpu_s_per_gb`, `agent_cpu_s_per_gb` |
| `strided` | The same message in blocks of `--bytes`, with gaps as long, at both ends. MPI uses `MPI_Type_vector`. The gaps are checked too. | `message_ms` |
| `features` | [Every feature](../docs/benchmarks.md#every-feature) | `us` |
| `sweep` | Every size under each protocol: see [protocol-choice.md](../docs/protocol-choice.md) | `worst_over_best` |
| `matching` | 100 matches from random places among 100, or 100,000, waiting messages or receives. A quarter take any source. | `messages_` and `receives_`, with `shallow_us`, `deep_us`, `deep_over_shallow` |
| `idle` | Three seconds in which the ranks sleep | `agent_cpu_percent` |
| `all-to-all` | Every rank sends 64 B to every other, 64 at a time, and then all sleep while the agents keep their leases. See [scale.md](../docs/scale.md). | `step_ms`, `rank_bytes`, `agent_peak_bytes`, `agent_cpu_percent` |
| `tcp` | The shapes of `read` and `block` on one plain socket, as a yardstick | `round_trip_us` (polling), `sleeping_round_trip_us`, `gigabytes_per_s`, `cpu_s_per_gb` |

`latency`, `rate` and `stencil` run twice: with `send`, and with `send_buffered`, whose figures start with `buffered_`. MPI uses `MPI_Isend` for both.
`deadline` has [a page of its own](../docs/benchmarks.md#the-deadline), and so has [`--network`](../docs/profiles.md).

With `--json`, the last line of output is one object. It always has `ranks`, `startup_s`,
`verified_bytes` and `errors`, which counts failed operations and failed checks; the exit status is
zero only if that is. `larkspur` adds `ratio_`, `step_ms_` and `added_ms_` with `p50` and `p99`,
`compute_ms`, `quiet_compute_ms`, `agent_peak_bytes` and `messages_by_protocol`. Its `overhead_cpu_s` is the CPU time that one machine's ranks and agent
use in a step besides the compute, polling included. `lost_ms` is how much longer than its compute the mean rank takes to get through that compute.

Options that `orrery bench` doesn't know go to `orrery run`, so real machines work as they do there.
Under `srun` or `mpirun`, start `orrery-bench SCENARIO --in-job`.

To add a scenario, write a function of a `Run` (`bench/harness/run.hpp`), and list it in
`bench/scenarios.hpp` and `bench/scenarios.cpp`.

## Recovery

`orrery bench recovery` runs the Larkspur step in [a team](../docs/recovery.md), with one spare machine beside `--machines`. Each rank has `--state-mb` (64) of state, times `--scale`, in `--copies` (3).
Every ten steps are taken twice with the same traffic, with and without a save at the start of the first. The last machine then freezes, while a step's blocks and a checkpoint's copies are on their way.
Each generation frees its buffers and the next makes new ones, of up to 600 MB a rank, within `resume_s`.

| Figure | Means |
|---|---|
| `checkpoint_overhead` | The mean step with saving over the mean step without, less 1. The team's thread runs in both. |
| `checkpoint_overhead_with_untimed` | The same, but it also counts what saving adds to the filling and verifying between steps, where copying goes on. |
| `with_saving`, `without_saving` | Each has `step_ms_mean`, `step_ms_p99` and `ratio_p99`. |
| `detect_s`, `resume_s`, `downtime_s` | The worst rank's time from the fault to its error, from that to the start of its next step, and in all. |
| `restore_s` | The part of `resume_s` that ends when every rank has its new group and its state. The rest is the benchmark's making and filling of the step's buffers. |
| `failures` | How many generations were revoked. |
| `same_answer` | Whether every rank's restored state, and the next one that it computes, are those of a run with no fault. |

The job ends about 20 s after its report, once the launcher has given the frozen machine up.

## The comparison

`make compare` runs the contenders in turn, three times each. It prints a table, and
writes `table.md`, `runs.json`, `steps.png`, `figures.png` and a log of each run to `build/compare`.
A Larkspur step takes about a second with its filling and checking, so every contender in every
experiment would take most of a day. These are its main parts:

    make compare ARGS='--best-peers --experiments reference'                        # 35 minutes
    make compare ARGS='--best-peers --experiments full,short,dense,small --steps 20 --resume'
    make compare ARGS='--best-peers --experiments variations --steps 5 --time-limit 30 --step-limit 1 --resume'

| Option | |
|---|---|
| `--experiments`, `--contenders` | Names, with commas. `small`, `variations` and `peers` stand for several. So do `one-way`, `rates` and `stencils`, which leave no core spare and together are `waiting`, and `collectives`. |
| `--best-peers` | Of the peers, only those that have been best or close in each experiment. [The journal](baseline.md#which-peer-is-best) has the others' steps. |
| `--resume` | Keeps the saved runs, and makes only those that are missing. |
| `--merge A/runs.json ...` | Adds runs from elsewhere. With `--runs 0`, nothing new is run. |
| `BENCH_BASELINE=PATH/bin/orrery` | In the environment: another version takes its turns too. |

The contenders are Orrery, Orrery on the host's congestion control (which the peers use), Open MPI with `--mpi-transport orrery`, and four variants each of
Open MPI (ob1) and MPICH (UCX):

- plain;
- with the library's progress thread, on the cores that Orrery's agent would get;
- with that thread roaming over all the machine's cores;
- with an `MPI_Testsome` after every millisecond of compute, during the silence too.

Reads are `MPI_Rget` on a window that is locked throughout. The best peer is chosen for each row anew.

- **The same cores.** The driver asks Orrery's launcher where it puts each rank, and binds the
  peers' ranks there.
- **The same work and traffic.** One calibration serves for all, and the n-th runs share a seed.
- **The same transports.** Each simulated machine has its own host name and IPC namespace, so the
  peers use shared memory within it and TCP between. Each run has a private network, whose byte
  counter confirms that; a run that used another transport doesn't count.
- **Nothing left out.** The table shows the worst run beside the median, and any run that failed or
  passed its time limit. A peer that hangs after printing its figures is ended, and they count.

It needs root, or unprivileged user namespaces. Experiments that need more cores than the host has
are left out, with a note.

## Every feature

python3 bench/compare/features.py --only 'lock|alltoallv' --layouts 1x8 2x4

times messages, reads, collectives and threads through C++, C and MPI, and also MPI's probes, communicators and windows. It lists each case's time over Open MPI's, worst first,
and ends with a line of JSON that has the geometric means. The contenders take turns on eight cores. Each call draws new lengths, within a third of those in the cases' names, unless it is given a `--seed`.
A time is the median of seven batches, whose data is new and is checked. `orrery bench features --case REGEX` is one such run. Any scenario goes through C if `BENCH_THROUGH_C` is set.

## Real programs

apt-get install openfoam gromacs quantum-espresso quantum-espresso-data lammps
    make programs ARGS='--layouts 2x4 3x8'

runs each program over Orrery and under Open MPI's own `mpirun` in turn, three times each, on the same simulated machines as above and with a rank on every core.
It prints whole wall times, start and end included, and stops if a run fails or the answers differ. The inputs are in `bench/programs`, and the logs go to `build/programs`.

| Program | Input | Answer, and how far it may differ | Most of a rank's calls, at 2x4 |
|---|---|---|---|
| OpenFOAM | `icoFoam`, a cavity of 110,592 cells, 30 steps | Each step's mean Courant number, by 1e-6 | 23,000 allreduces of 8 B, and 13,000 exchanges of halos |
| GROMACS | 5,832 molecules of water with PME, 1,000 steps | The total energy every 100 steps, by 1e-4 | 15,000 of `MPI_Sendrecv` up to 64 KB, and 2,000 all-to-alls of 4 to 16 KB |
| Quantum ESPRESSO | `pw.x`, 16 atoms of silicon | The total energy, by 1e-9 | 3,700 all-to-alls of 4 to 16 KB, and 1,500 barriers |
| LAMMPS | 32,000 Lennard-Jones atoms, 800 steps | The total energy every 100 steps, by 1e-12 | 10,000 blocking sends of 4 to 64 KB |

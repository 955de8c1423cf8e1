# The changes after version 0.2, one by one

[The changelog](../CHANGELOG.md) sums these up, and has the upgrade steps.

## What you gain

- **MPI.** Within a machine, a window's locks are taken in shared memory, long accumulates use plain stores, and other accesses travel in rings. A communicator costs the agent nothing. `MPI_Alltoallv` and `MPI_Ialltoallv` send no empty block, and the callers of `MPI_Win_lock_all` take their locks together. Collectives use shared memory among up to 128 members of a machine.
- **Ranks that wait or test.** With a rank on every core, a failed test hands its core to the agent if that has work. Synchronous sends, and messages of up to 512 KB, reach a waiting rank of the same machine without the agent, and so do messages to oneself. A burst that ends in a wait takes a direct connection in one write, and so do synchronous sends. MPI threads that poll stand back for those that post.
- **Real links.** Lanes keep their TCP windows through a rest of 200 ms, and a busy receiver is woken once for each megabyte of a block. A connection that loses packets without a queue takes BBR for a while, if the host allows it. A direct connection waits for a slow link before it repeats a message.
- **MPI.** Within a machine, puts and gets of up to 4 MB reach a waiting target without the agent. Packed copies reuse their memory.
- **Reads.** An owner that waits or tests answers reads of up to 64 KB itself, without the agents.
- **Threads.** In MPI they start, test and wait for messages without a common lock, and their synchronous and long sends take the short cuts.
- **Teams.** A generation costs about ten short messages for each machine, where every rank got the whole view twice. A team of over a thousand ranks forms. The quorum is unchanged.
- **Checkpoints on disk.** With `--checkpoint-folder`, a team's program resumes in a later job of any size. `on_disk()` says which step is safe, and `copies = 0` asks for the disk in place of copies in memory.
- **Slow machines.** A team with an idle machine starts on its best ones, and replaces a slow one at a `save`, which then fails with `group_broken`. No step is repeated. `wants_save()` asks whether to save now.
- **Slow cores.** A rank whose core is being taken, as by a network card or a hypervisor, changes cores with one that is ahead. `ORRERY_EVEN_OUT=off` keeps each rank in its place.
- **Where the time goes.** `orrery status` says which ranks and machines the others wait for, and why. `orrery bench larkspur --phases` divides a step into its phases, `orrery bench tail` takes it in a team with spares, and `orrery bench features` times each feature through C++, C and MPI.
- **`--hosts` and `--hostfile`** start a job on many hosts with one command, through ssh or srun.
- **`--on-failure rerun`** runs any program again on spare machines, from its own restart files.
- **Jobs in which every machine talks to every other.** Slow first packets and starved machines no longer bring on a storm of pings, dials and lanes. An agent that gives a machine up prints its evidence.
- **`orrery::abort(status)`**, in C too, ends the job from any thread.
- **Suspension.** A job that is suspended as a whole goes on, on real machines too. [The contract](../docs/contract.md) has the rule.
- **Dense machines.** An agent spends no time on ranks that have no traffic. One that is saturated by small operations keeps its cache, and leaves the copies for remote reads to other cores. `ORRERY_ENGINES` divides its ranks among [several engines](../docs/data-path.md#dense-machines), each with a port of its own.
- **`--error-deadline SECONDS`,** from 1 to 3,600, waits out a longer outage, or reports a loss sooner. The default is still 5.
- **`--network verbs`** moves large transfers over InfiniBand or RoCE, with no copy from Orrery's allocator or `MPI_Alloc_mem`. [No real card has run it](../docs/verbs.md).
- **The emulated card is stricter.** Its keys have rights, freed pages of the allocator are registered anew, and a slice has a remote key that must be revoked.
- **Pins.** Their default budget grows with a machine's ranks beyond eight, by 256 MB each, up to half of the memory.

## What is fixed

- **Descriptors.** An agent that is short of them no longer loses a live peer to later posts that take its turn.
- **Clusters.** Ranks don't share a physical core while another is idle, and are spread over the NUMA nodes. An agent polls only if the control groups' quota pays for its core. Under `ulimit -v` the allocator takes only what it hands out. `--listen` works with routing by the source. A job outlasts a name that resolves late, an agent that loads slowly, and Slurm's clean-up of a finished node.
- **Restarts.** An incarnation that has died is not reported as `resumed` after a later one's leave. A restarted rank's collective fails in a context that has failed, even if all who knew have been restarted.
- **Checkpoints.** A team keeps all its `copies`, in further processes where machines are too few, and levels them among processes. Under `recover`, one machine's trouble no longer stops the job, and the job ends with a true status although processes are stopped or machines have rejoined. A revoked `Generation` answers only about itself. A program that always crashes at the same step ends its team. All launchers learn of a rank's lost last work, and restarts end once no team is left. A team outlives a changed environment, a heap that is empty for a moment, and a killed rank behind a lasting cut to its spare. A team whose program always fails ends with `no_progress` also beside a spare that is cut off.
- **Messages.** A receiver that is out of memory, or has a bad buffer, no longer destroys messages whose sends have succeeded, but for the limits in [docs/limits.md](../docs/limits.md). Checksums catch another connection's payload. Probes and claims don't deny a message that has arrived. `leave` reports every loss of its thread, and no longer hangs beside a list of accesses. A receive that names a leaver with an unreceived buffer-only send fails with `peer_left` instead of hanging.
- **Memory.** No collective, list or layout touches an `Allocation` that has a new owner. Atomics through two agents of a host lose no update. A withdrawal, a leave, a drop and an `expose` don't wait for another rank's slow page. Couriers and rings stay within `ulimit -u` and `-n`, and outlive seccomp filters that kill for `splice` or `prctl`. Atomics on an `Allocation` lose no update beside a forked child's own agent. Nor are updates lost where a forked child exposes an `Allocation` as another user, or with another `/dev/shm`.
- **Collectives.** An allreduce gives all members the same bits, whatever their floating-point modes. Very many unfinished collectives no longer stall their rank. A member may exit right after a barrier, or a short reduction or alltoall. `leave` reports the loss of a collective's last message, and a failed collective doesn't wait for a stalled block. In a group of over 128, a failure reaches the other members in time while most of them compute.
- **MPI's failures.** A member that fails a collective by itself fails it at all members. A rank is lost to messages and windows alike. A failed put fails its target's fence, and `MPI_Comm_disconnect` reports a loss. Every wait and test reports a loss, in Fortran too, and so do `MPI_Sendrecv` and `MPI_Win_wait`. A wrong count of 0, or a refused call on a file, no longer shifts later collectives. An unrelated error doesn't count as the report of a loss. Handles are right after a failure, also in Fortran and under a handler that throws. `MPI_Waitany` and `MPI_Waitsome` don't crash beside another thread. A long put doesn't land after its origin's loss has been reported. `MPI_Win_lock_all` and `MPI_Waitall` report a loss in time, and a survivor's `MPI_Finalize` fails no cancel or nonblocking probe of the others.
- **MPI's answers.** `MPI_Comm_create_group`, reordered intercommunicators, `MPI_Cart_map`, `MPI_File_get_byte_offset` and longs in `external32` are right. Threads may make communicators in any order. The launcher finds more ranks that would run alone. On Open MPI 5, `external32` converts long doubles, and a write to a local disk doesn't wait for a program's own lock. A strided put takes bounded memory. Statuses, packed sizes and short reads in `external32` are right, and a late get sees an earlier epoch's puts.
- **Starved ranks.** A rank that has spent its reserve of memory no longer hangs: after 3 s its waiting receives fail with `system`, and their messages stay. A send of up to 256 KB doesn't wait for its receive after a backlog.
- **Losses.** A link that damages packets is not given up for a long frame or slice, a large job doesn't take leavers for lost, and a rank with thousands of threads doesn't starve its agent. Nor is a leaver taken for lost after a rejoin, or when its agent is replaced. A rank that waits for a core as its machine wakes is not declared stopped.
- **Slow leavers.** A rank that dies amid its leave is an ordinary loss, but peers that have had its `peer_left` keep its confirmed messages, and hear of the loss once they have received those. No message passes a short one whose buffer went bad. If the cap on envelopes held its messages back, its successor's event names the loss.
- **Stalls.** A receiver that has fallen behind a stream of small messages catches up at full speed. A local block doesn't move at the pace of `test` calls. Messages don't wait for a slow operator, a cancel amid a million sends or millions of posted receives. At the cap on envelopes, wildcards starve no machine. A paused target doesn't hold up an origin's accesses to a window's other targets.
- **Lateness.** Halos aren't late behind bursts from many machines on long links, nor a block behind a later burst, nor the first transfer after a cut behind TCP's back-off, nor one with a sound machine behind what has piled up in a long outage.
- **Growth.** Agents and endpoints don't grow with each generation, leaver or context. Gets don't fill their target. A team of over 128 ranks and `MPI_Dist_graph_create` don't link every two machines. Checkpoints take ordinary memory if the allocator has none.
- **MPI's wrong calls.** A count that is wrongly 0, a refused collective, fence, opening or window, and members that differ in a call on a file give all members an error, on both transports. Another thread may free a blocking collective's objects. Published names, uprobes and Fortran code that is loaded late work.
- **Tools.** Traces follow waits in MPI and beside helper threads, and a team through all its generations. `orrery status` sees waits in `MPI_Probe` and at windows. The doctor counts what PMIx takes of `/dev/shm`. A trace doesn't blame the network for a machine whose part is missing, and `status --agent` tries every address of a name. `status` sees a team's standstill beside spares.
- **Bad buffers** give `bad_buffer` also in a thread that blocks SIGSEGV, beside a handler that was installed after the join, for a guard page amid a collective's buffer, and past the end of a mapped file. `Error::message` doesn't throw without memory.
- **The host program.** Floating-point traps, locales, global destructors, large thread-local arrays, forks, breakpoints and single steps no longer break the library.
- **The provider** keeps the completions of remote writes across faults, and refuses injections to a peer that is gone. Under selective completion, a send without a context reports its error.
- **The launcher** outlives a full disk under its output and long or repeated Ctrl-Z, and meets by name in the address family that all machines have. A frozen simulated machine doesn't block the others' output. `--listen 0.0.0.0` keeps to IPv4, and killing both launchers leaves no children or files behind. Ctrl-Z stops no stranger that has got the id of a rank's child, and a link that is down for 13 s at machine 0 doesn't stop the job.
- **Security.** A caller without the secret gets no proof to guess it on. Open MPI's TCP ports and the PMIx port admit only the job, under `--on-failure recover` too.

# Other people's suites for MPI and libfabric

These suites are not packaged, so they were run by hand, before the pair rings and direct connections existed. The times are of that day.

## Messages and communicators

**MPICH 4.0.2's tests** are not packaged, and were run by hand: 121 runs of those for messages and communicators, with and without threads, on both paths.
None failed that passes under a plain `mpirun`. `scancel`, `pscancel` and `scancel_unmatch` fail everywhere, as they expect a small send to be cancelled.
`comm_idup_nb`, `comm_idup_isend` and the longer run of `dup_leak_test` had not ended after 20 s anywhere, `mpirun` included.
Those that make very many small exchanges are much slower over Orrery when ranks and agents outnumber the cores. On four cores of a busy host, `sendflood`
took 135 s against 7 s on Open MPI's own transports, and `ctxsplit` 134 s against 21 s. `ctxalloc` took 85 s, against 5 s under `mpirun`.

They were run again later, with those for windows, files and topologies: 393 runs on each path, on two or more machines wherever they have several ranks.
Again none failed that passes under `mpirun`. These fail there too: `cartmap1`, `cartsuball`, `graphmap1`, `dims5`, `tst_fileview` and the `mt_improbe` tests, and, on Open MPI's own
transports only, `cancelrecv`. So did `mt_probe_isendrecv` and `mt_iprobe_sendrecv`, which have not been run since [probes were corrected](../docs/mpi.md#what-orrery-corrects-in-open-mpi).
On four overloaded cores the slowest took up to 400 s: `large_acc_flush_local`, `rma_contig`, `atomic_rmw_gacc`, `threads` and `sendflood`.

## Windows

| Two ranks | Before, with `sm,pt2pt` | Now | Now, with `--bind none` |
|---|---|---|---|
| A get and a flush between machines, us | 36 | 26 | 112 |
| The same on one machine, us | 4.0 | 4.8 | 34 |
| A lock, a get and an unlock between machines, us | 60 | 55 | 237 |
| A fence between machines, us | 31 | 23 | 68 |
| Puts of 8 B between machines, M/s | 8.3 | 3.4 | 2.6 |
| A put of 64 MB between machines, GB/s | 3.0 | 1.9 | 1.1 |
| The same on one machine, GB/s | 4.6 | 2.1 | 2.1 |

Each is the median of three runs with `MPI_Win_create`, on four cores of a busy host, at 0c54da4 and so before many later fixes. Without binding, the agents sleep between messages. Allocated and shared windows
cost the same as these now, though on one machine their calls used to be plain loads and stores.

**MPICH 4.0.2's one-sided tests** were run by hand, on two or more machines wherever they have several ranks. Of 270 runs, a plain `mpirun` on one host passes 228. All of those pass on both paths, and so do most of the
rest: five fail. The slowest is `rma_contig`, with 135 s instead of 12 s, unbound on an overloaded host. There `atomic_rmw_gacc` takes 100 s instead of 2 s. Open MPI gets these wrong before any component is asked, under `mpirun` too:

| Case | What happens |
|---|---|
| `rmanull` | `MPI_Win_lock` refuses `MPI_PROC_NULL`. |
| `badrma` | `MPI_Accumulate` refuses a count of zero with unlike types. |

`cas_type_check`, `win_sync_free_at` and `win_sync_free_pt` are wrong programs that expect an error, and get none here or under `mpirun`.

## The provider

**fabtests 1.17** was run by hand, over `orrery` and over libfabric's `tcp;ofi_rxm`: the 52 unit, functional and short cases that need no connected or datagram endpoint, with an agent on each
side and addresses exchanged out of band (`-E`). 40 pass over `tcp`, and of those:

| Cases | Over `orrery` |
|---|---|
| 35 | Pass. The unit tests skip what needs a descriptor or an order of one-sided operations. |
| `fi_rdm_atomic`, 2 | Pass with `ORRERY_PINNED_BYTES=4G`. They expose 3 GB, which the default budget refuses. |
| `fi_rdm_cntr_pingpong`, `fi_multi_recv`, `fi_av_test` | Don't run: they need counters, `FI_MULTI_RECV` and IP addresses. |

`fi_rdm_tagged_peek` also passes, though in this set-up it hung over `tcp`. `fi_rma_bw` exposes 1 GB on each side,
so it needs the larger budget too when both sides share one agent.

## The provider's corner cases

[The manual](../docs/provider.md) has the outline of these rules.

`FI_PEEK` blocks until the agent has answered. `fi_writedata` blocks until the target's process has its remote data, which a thread of each target endpoint takes in. An injected message that is lost
gives no error entry. An injection to a peer that is known to be lost is refused, be it a message, a write or an atomic. So is one to a peer that has closed, once any earlier operation or injection has run into that.
`fi_close` of an endpoint first delivers the messages, writes and atomics that were injected without a completion, and the sends of up to 8 KB that have neither a context nor a completion, except for sends that must wait for their match. Like a flush, it waits for
a live receiver that is over its budget. Other unfinished operations are discarded.
A receive from any source fails once for a loss, unless an operation that named that peer has reported it.
A peer that was lost stays lost, unless it had neither been inserted nor been heard from when it returned. A receive from any source that such a peer's first message waits for can fail once, if no call was made for 3 s after the return.
If only one side keeps the other lost, the other's sends to it fail, and so do its receives that name it. Its receives from any source fail once, and its injections are refused, at the latest from one round trip after the first. After `fi_av_insert` of a peer that has returned, an injection gives `-FI_EAGAIN` until that peer's agent has said which it is.
An endpoint that has inserted an address can't go on under a new agent that lacks the ledger of the old one, as one that starts on demand does. `fi_getname` then gives `-FI_ENETDOWN`: open another endpoint.

# The corner cases of MPI

[The manual](../docs/mpi.md) has the rules that a program usually needs. These are the same rules with all their corners. They hold too, and cases in `tests/cases` check most of them.

## What the launcher sets

A rank learns all that `mpirun` would tell it about its place and its host. `orrery run -- printenv ORRERY_MPI_CHOICES` lists the parameters that the launcher has chosen for Open MPI:

| `OMPI_MCA_` and | Why |
|---|---|
| `schizo`, `ess`, `pmix` | A rank takes its place from the launcher alone. These three overrule yours. |
| `opal_mca_base_component_path`, `pml`, `btl` | They add Orrery's components, and choose the transport. |
| `btl_tcp_if_include`, `btl_tcp_disable_family` | Open MPI's TCP uses only the agent's address, which `--listen` chooses, unless you have chosen interfaces. Where that is of another family than machine 0's, it uses the address from which machine 0 is reached. [security.md](../docs/security.md) says who can reach its ports. |
| `osc`, `topo`, `op`, `fcoll`, `sharedfp`, `fbtl_*`, `coll_*` | They leave out components and algorithms that give wrong answers. On Open MPI's own transports, that slows some collectives. |
| `hwloc_base_binding_policy`, `mpi_yield_when_idle` | The launcher binds the ranks, and they yield where they may share cores. |

Otherwise a variable of yours wins, and a parameter file doesn't. No setting chooses the collectives `han` or `adapt`, or puts others in front of Orrery's. An `orrery run` inside the job drops the outer launcher's choices. A rank can't run `mpirun`.

## Messages

- **A synchronous send** succeeds at the match, so its receive may still be unfinished at the next test.
- **A call that blocks** lends its core to the agent, and sleeps through most of a long wait. Beside other threads, a wait for any of several requests polls instead.
- **A rank can have almost 2^21 unfinished messages.** If the program itself holds half of them, a call that starts another fails with `MPI_ERR_NO_MEM`. A persistent request keeps that error for its wait.
- **A non-contiguous buffer** of 1 MB or more is a [strided buffer](../docs/strided.md). A shorter one is packed in MPI's calls, and so is one whose strides nest over six deep, or an irregular list of blocks under 80 B.
- **`MPI_Cancel` of a send** needs no call of the receiver's. It succeeds if the message has not matched and its bytes have not left. A matched probe counts as a match.
- **Messages that were never received** are dropped with their communicator, and reach no other. A receive that is left to `MPI_Finalize` still gets its message. A synchronous send of one fails, with `MPI_ERR_COMM` if no rank is lost.
- **A published name** is known to the whole job, and to no other. Publishing it again replaces its port. Machine 0's launcher keeps up to 65,536, so these calls wait while that is paused or cut off, and fail once it [is given up](../docs/launcher.md#real-machines).

## After a loss

A rank is lost when it is killed, stopped for 3.5 s or cut off, or when its agent is. Use `--on-failure continue` and `MPI_ERRORS_RETURN`.
These calls then fail with `MPI_ERR_OTHER`, within 5 s of the fault. A lost rank never returns, even if its cut heals, and it is lost to messages and windows alike.
The error's text, from `MPI_Error_string` or from the handler that aborts, names the lost ranks: `MPI_ERR_OTHER: rank 3 of MPI_COMM_WORLD is lost`.

| Call | Fails |
|---|---|
| A send, receive or probe that names the rank | For good. |
| One from `MPI_ANY_SOURCE`, on a communicator that has the rank | Once: those that are waiting, or else the next, unless another call on that communicator has reported the loss by then. That is a call that named this rank, or a collective that was the first to report any loss. A nonblocking call reports it in its wait or test. For good if no other member is left. |
| A collective on a communicator that has the rank, or both ends of a cut | For good, at every member. One that was under way may succeed at some members, with the right result. |
| A collective call on a file of such a communicator, `MPI_File_open` and `MPI_File_close` included | Likewise. The other calls on the file go on working, except for those in the next row. |
| A call on any file that needs a lock which the rank holds: one with the shared pointer between machines, or an access in atomic mode, on NFS, or wherever else Open MPI locks | Once it has waited 2 s for the lock. A survivor's lock is waited for, unless the program has set it on the whole file while a rank is stopped or cut off, and the system doesn't name a rank of this host as its holder. |
| `MPI_Comm_create_group`, if the group has the rank | Likewise. |
| `MPI_Intercomm_create`, if either group has the rank, or the communicator on which the leaders meet | Likewise, in both groups. |
| `MPI_Sendrecv` | If either half does. Its receive may have taken a message even so, which is then in the buffer. Its send to a survivor still arrives. Use a request for each half to tell. |
| `MPI_Finalize` | Only if no other call has reported a loss. It doesn't wait for the survivors then, except to deliver what it has sent them. It calls the error handler of `MPI_COMM_WORLD`. |

Every wait and test reports a failed request, and frees it even if it is persistent, in C and in Fortran. Its handle is null before the error handler runs. `MPI_Waitall` and `MPI_Testall` do so at once, and give `MPI_ERR_PENDING` for those that go on. `MPI_Request_get_status` reports it and keeps it.

Survivors go on talking, and can make a communicator of their own with `MPI_Comm_create_group`. A rank that was itself stopped, or has lost its agent, gets an error from every call.

A communicator that has lost nobody doesn't fail, though a lock on its file may. So if some of its members skip a collective, because they had an error elsewhere, the rest wait for them as for any live rank.
That holds for the local communicator of `MPI_Intercomm_create` too.
Once a survivor has finalized, a call that waits for it fails, as it could never end. A request that names it can still be cancelled. A nonblocking probe of it finds nothing, unless that communicator's collectives have failed for good.

## Collectives

On both transports, collectives take any datatype: resized, empty, with a negative extent, or unlike another member's but with the same signature.
A datatype, an operator or the communicator may be freed while a collective uses it.

Over Orrery, these calls on an intracommunicator are [Orrery's collectives](../docs/collectives.md):

| Form | Calls |
|---|---|
| Blocking | Barrier, allreduce, reduce-scatter and both allgathers; `MPI_Alltoall` on one machine, or of blocks under 8 KB; a broadcast from 16 KB, a reduce from 64 KB, and the scans and `MPI_Scatter` from 512 KB |
| Nonblocking, and a communicator's first 64 persistent ones | All but `MPI_Ialltoallw` and those among neighbours. |
| With an operator from `MPI_Op_create` | Those with a request, if all members' terms together have at most 1 MB, and a blocking allreduce from 128 KB. The operator runs only in MPI's calls. |

`MPI_Alltoallv` among over 16 members is a message for each block that isn't empty, beside an allreduce that checks them. So is `MPI_Ialltoallv` between machines or among over 64.
A buffer with gaps takes a packed copy. Members that disagree on a length, a root or an operator get `MPI_ERR_ARG` or `MPI_ERR_OTHER`, and the communicator's collectives then fail for good.
If their lengths lie on both sides of a limit in that table, a blocking call takes about a second to notice.
A call with a count of 0 is a collective like any other: every member must make it, and it may wait for them all.
In a blocking call within a group whose blocks vary, a count that is wrongly 0 shows only at the next such message between the two ends.

Over Orrery, a member that fails by itself, for lack of memory, a bad buffer or a bad argument, gets that error. The communicator's collectives then fail for good at every member, with `MPI_ERR_OTHER`,
also an earlier one that is still under way there. Nothing breaks if Open MPI refuses the same call at every member, or if a block is only too long for the root of a blocking gather.
That holds for the making of communicators, windows and files too, and for the collective calls on a file, which then fail for that file alone.
On Open MPI's own transports, that holds only where Open MPI refuses a blocking call on an intracommunicator at some members, or a count in it is wrongly 0, without `MPI_THREAD_MULTIPLE`. Either mistake in any other collective ends the job, unless it only truncates a block.

The other calls, and an all-to-all in place, are made of messages. A request advances without calls, except in these cases:
a reduction or persistent collective beyond those limits, an all-to-all in place of over 4 MB, and a barrier, allgather or reduction on an intercommunicator.

## Files

On both transports, Orrery mends Open MPI's calls on files.

- **`MPI_File_open` fails at every member** if any can't open the file, and then deletes nothing.
- **Members that differ** in a size, an atomicity, a seek of the shared pointer, or a mode to append, to delete or to be sequential all get `MPI_ERR_NOT_SAME`.
- **A write that doesn't fit fails** with `MPI_ERR_IO`, at the ranks whose part it was. A read that meets the end of the file counts what was there, and leaves the rest of the buffer alone.
- **Nonblocking and split calls** do their work before they return, and report a failure then.
- **In atomic mode** each read and write takes a lock, which Open MPI leaves out. Those who wait for a lock go before those who come later. It lasts for the whole call, and leaves the rank's own `fcntl` locks as they were. It passes those of other processes, except where Open MPI waits for them too, as on NFS. A handle without a shared pointer makes a [window](../docs/mpi.md#windows) for that, and fails after 2 s at such a lock once a member is lost. Under a lock on the whole file, only the members of one opening are kept apart. A lock of an open file (`F_OFD_SETLK`) is the rank's own if it has a descriptor of that, so ranks must not share one. A write fails with `MPI_ERR_IO` under an own lock for reading that can't become one for writing.
- **Each handle has a shared pointer of its own.** Between machines it is in a hidden file, `.orrery-pointer-*`, in the file's folder, which takes a second descriptor as Open MPI's own does. If that folder can't be written or has no locks, a handle for writing tries the working and home folders of its rank 0, where the members share those. Failing that, the calls that use the pointer fail. The last member to close removes that file, before any member's `MPI_File_close` succeeds. It stays if that member is killed first.
- **`MPI_DISPLACEMENT_CURRENT`, `MPI_SEEK_END` and `MPI_File_get_byte_offset`** take account of the view's holes and displacement, at any size.
- **On a local disk,** an access outside atomic mode takes no lock, also with Open MPI 5, unless you set `fs_ufs_lock_algorithm` or let writes sieve.
- **An `MPI_File_set_view` that fails** leaves the view and both pointers as they were. If a member is lost during that call or `MPI_File_seek_shared`, it has the same outcome at all others that can use the shared pointer.
- **After a loss, `MPI_File_close`** fails, but still closes the file, and heeds `MPI_MODE_DELETE_ON_CLOSE`. On NFS the last member to close deletes it.
- **In `external32`** a long takes 4 B, and views, offsets, extents and the shared pointer go by that.
- **`MPI_File_preallocate`** leaves the data alone, and `MPI_File_sync` doesn't mind requests on other files.

## Windows

On both transports, windows are Orrery's own component. With its first window, a rank opens an endpoint and starts a thread.
An access travels to its target, which carries out each origin's in order, in an MPI call or else in that thread. So a target need make no call, accumulates are atomic and ordered, and the memory model is the unified one. An accumulate rounds as its origin does.

Within a machine, locks are taken in shared memory, and accesses travel in rings, of which a rank has up to 24 of 385 KB for its first senders. One to a window from `MPI_Win_allocate` or `MPI_Win_allocate_shared` is made with loads and stores, which a lost rank can't finish even if it wakes. A rank that stops amid such an accumulate holds up the others' for about 15 ms. All this needs x86-64, glibc 2.35 and no `ulimit -v`. What keeps being interrupted, as by a debugger's single steps, travels instead.
Otherwise a contiguous get, or such a put of 16 KB or more, is one of Orrery's reads or writes, unless it has at most 512 KB (4 MB through a ring), has no request, and its target has been waiting or quick to answer.
Those keep no order until they are flushed. They need a window from `MPI_Win_create` or `MPI_Win_allocate` that fits `ORRERY_PINNED_BYTES` and doesn't wait out cuts.

- **Locks** are held when their call returns, and are granted in order. A shared request may overtake an exclusive one, to avoid a deadlock, but not for ever. `MPI_Win_lock_all` takes all the locks or none, unless it has `MPI_MODE_NOCHECK`. Where eight or more members are on other machines, the window's rank 0 takes them for all callers together, and only if one is busy does each ask every rank. While rank 0 or such a caller is silent, an exclusive request may wait a quarter of a second more.
- **A local flush and the request of `MPI_Rput`** wait for the target too. `MPI_Win_start` waits for the posts.
- **An access outside a window** gives `MPI_ERR_RMA_RANGE`, and touches nothing outside. For a dynamic window that is judged by whole pages, and reported by the next flush.
- **A put or accumulate that fails after its call has returned** fails the fence, or `MPI_Win_complete` and `MPI_Win_wait`, at both of its ends.
- **A fence that is refused at only some members** fails at all. So do the later ones and `MPI_Win_free`, with `MPI_ERR_RMA_SYNC`.

**After a loss,** a call that needs the lost rank fails with `MPI_ERR_OTHER` within 5 s, and for good. Set `MPI_ERRORS_RETURN` on the window itself.
That includes `MPI_Win_fence` and `MPI_Win_free` at every member, and any lock that the lost rank held exclusively, as its changes may be half made. Its
shared locks are released, and the survivors go on among themselves. `MPI_Win_post` and `MPI_Win_start` leave the error to the call that ends their epoch.
Once an origin is lost, `MPI_Win_wait` and `MPI_Win_test` give the live ones half a second more. The next epoch that a later one opens with that target still matches that post, so it must not skip it. Its puts and accumulates are stored as they come, even after the target's call has returned. Its gets read a copy of the window as that call left it, [with some exceptions](../tests/cases/open-bugs.md#late-errors-and-false-losses), where `MPI_Win_complete` fails.
On both transports, waits, tests and `MPI_Request_get_status` report a window's failed request.
Making a window fails too, also at the members that are at neither end of a cut. On Open MPI's own transports, a cut, a stop or an agent's death that was over before two ranks' first window doesn't count.
The call waits up to 3 s for the agents to notice that.

**On Open MPI's own transports, under `--on-failure stop`, only a death is such a loss.** Windows there wait out a cut, a pause or a stopped rank, as Open MPI's own messages do, and then go on
where they were. The launchers still end the job if they can't reach machine 0 [for 15 s](../docs/launcher.md#real-machines).

Under the other policies, a cut or a machine's pause of 3.5 s is a loss on Open MPI's own transports too. A stopped rank is waited for there, since the launcher sets
`ORRERY_ALLOW_STOPPED=on`, but only if the program itself links Open MPI and not Orrery. For a script or an interpreter under a debugger, set it yourself.

## Other MPI libraries

A program built with another library runs as one job, on that library's own transports, with none of the promises. The launcher says so, and with `--mpi-transport orrery` that is an error.

**Other builds of Open MPI.** The components fit only the very build that Orrery was compiled against, so build Orrery again when you upgrade Open MPI.
Until then, `MPI_Init` stops the job and says so, unless you give `--mpi-transport open-mpi`. A build in another folder counts as another library. Behind a script, the launcher may not see the library, and the components then decline by themselves and say why.
Without the components, making a window fails, because Open MPI's own give wrong answers. To use those all the same, name them in `OMPI_MCA_osc`.

**MPICH** and its derivatives get a PMI-1 server, without `MPI_Comm_spawn`. A published name or port may have no blank. Under `--on-failure continue`, the survivors of a death may wait for ever. A rank that exits without `MPI_Finalize` stops the job even under that policy, since MPICH aborts a communicator of one in that way. So does a wrapper that exits for a rank which was killed.
Under `stop`, a survivor that aborts at once may be named instead of a rank that has crashed, though not of one that was killed. A build that speaks only PMI-2 is refused. For one that speaks only PMIx, set `MPIR_CVAR_PMI_VERSION=x`.

## Wrapping Open MPI

- **Some calls are redirected** by changing Open MPI's code in memory: `MPI_Comm_create_group`, `MPI_Intercomm_create`, `MPI_Comm_disconnect`, the making of topologies, `MPI_File_close`, `MPI_Waitany`, `MPI_Testany` and `MPI_Request_get_status`. Where the system forbids that, `MPI_Init` fails and says so.
- The component in `src/mpi/hook` wraps functions of Open MPI's through its libraries' global offset tables. In an x86-64 build that was linked with `-Bsymbolic`, it changes the calls themselves.
- It wraps MPI's collectives by a jump at their entries, so any member may have a profiling layer, or call through an address from before `MPI_Init`.
- It falls back on their symbols on other processors than x86-64, for an entry with unusual code or a breakpoint behind its first instruction, and if Open MPI is mapped over 2 GB from Orrery. Only then must all members use such an address, or none, unless a profiling layer keeps it in a static variable.
- Where wrapping is not possible, as with hidden functions, `MPI_Init` fails and says so.

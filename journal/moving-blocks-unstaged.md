# Moving blocks without staging them

**The problem.** The first reference run had a median ratio of 1.29. A machine sends and receives about 480 MB over TCP in each
step, and the agent has two cores for 400 ms. Through `process_vm_readv`, a socket and `process_vm_writev`, each byte is copied four
times, and a profile of the agents showed little but those copies and the page walks before them. A block whose receive is posted
late makes it worse: there the time of one block is the time added to the step.

The starting design had measured that `vmsplice` gains nothing. That is true of splicing the staging buffer, which is all that the
agent can splice. The question was what splicing the rank's own pages would gain.

## Options

Two threads and one loopback connection, 256 MB six times over in 256 KB pieces, on an 8-core AMD EPYC virtual machine. One run each.

| Sender | Receiver | CPU s/GB: send + receive | GB/s |
|---|---|---|---|
| staged | staged | 0.18 + 0.15 = 0.33 | 5.5 |
| the same, under BBR, which was the host's default | | 0.23 + 0.16 = 0.40 | 4.3 |
| the same, in 128 KB and 512 KB pieces | | 0.36 and 0.32 | 5.0 and 5.8 |
| the same, from and into huge pages | | 0.14 + 0.10 = 0.24 | 7.2 |
| staged, then spliced | staged | 0.17 + 0.15 = 0.31 | 6.0 |
| plain `send` | plain `recv` | 0.17 + 0.08 = 0.25 | 6.0 |
| own pages spliced | staged | 0.04 + 0.17 = 0.21 | 5.9 |
| **own pages spliced** | **straight into the buffer** | **0.04 + 0.09 = 0.13** | **11.1** |

The last row is cheaper than raw TCP, but both its halves need a thread in the rank's address space. Ways to get one, or to do without:

- **Hand the rank the socket.** A rank that stops or dies in mid-slice would take a shared lane with it.
- **io_uring buffers registered by the rank.** They count against `RLIMIT_MEMLOCK`, usually 8 MB, and would serve old pages after a remap.
- **Remap the buffer onto shared memory.** It changes what `fork` and `madvise` do to memory that isn't ours.
- **Collapse the buffer into huge pages.** A quarter saved, at the price of a copy the first time.
- **A courier (chosen, 355dd87).** A thread of the rank makes one `vmsplice` or one `read` on a pipe when a mover asks, on that
  mover's core. The agent keeps the sockets. If the courier doesn't answer in 2 ms, the mover empties the pipe itself, and the late call
  finds nothing. So a stopped rank costs the others 2 ms once.

## What it gained

| | `ORRERY_COURIERS=off` | on |
|---|---|---|
| `orrery bench block --cores-per-machine 3`, GB/s, two runs | 7.7, 7.1 | 10.1, 9.2 |
| Reference setting, ms added to the step: median of 14 steps (range) | 140 (60 to 236) | 74 (39 to 131) |

The second row was taken on a noisy 32-core machine, before [ranks stopped waiting for their ring](posting-without-waiting.md).
Within one machine a courier would replace one copy by two thread switches and a splice, so it is not used there.

## What it cost

The kernel reads lent pages until the other end has received them, which is after the sender's last system call. Two rules keep the
promises:

- A send whose pages were lent ends only with the receiver's answer, or with the loss of the link. Dropping its handle waits for that.
- A sender may give a link up while pages are on their way, and its rank then reuses them. So the receiver confirms: after the last
  slice it fetches no bytes, and fails if that is refused. That is one more round trip, so only messages of 1 MB or more are lent, and
  only over links with a round trip of 2 ms or less. Regions and remote writes are never lent, as nothing could take their bytes back.

The simulation found a third rule once it modelled lending. After a reset, fetches are replayed that the receiver no longer waits for, and its answer
can overtake their slices. So a fetch names its connection, and a stale one gets a copy.

Closing a lane resets it, which drops what is unsent, and movers stop when the control thread has not looked at the leases for a
second. What remains is narrow, and exists only between simulated machines on one host: a receiving agent that is paused just before it
reads may, on waking, copy from a failed send's buffer into a receive that then fails.

On a host with ten runnable threads for each core, a fault run saw blocks between machines crawl at 10 to 50 MB/s while those within a machine,
which need no courier, stayed quick. Each errand waits in the run queue twice. So an errand that takes over 10 ms now sends its rank's slices back to
staging for half a second.

A courier at work has two 1 MB pipes, and Linux allows a user 64 MB of them (`fs.pipe-user-pages-soft`). At first they were kept for good, which served only 32 ranks
on a host. Now a pipe shrinks to a page after 50 ms without use. Past 64 busy ones the rest are staged, and that user's other new pipes are small, unless the limit is raised.

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

### Couriers

Only a thread of the rank can hand its pages to the kernel, or have the kernel copy into them. So for 48 KB or more of a pull,
a copy worker calls one of the rank's couriers to its own core, and waits while that makes one call on a pipe. The rank never holds a lane's socket.

    sending:    rank's pages --vmsplice--> pipe --splice--> socket      no copy
    receiving:  socket --splice--> pipe --read--> rank's pages          one copy
    local:      rank's pages --vmsplice--> pipe --splice--> pipe --read--> rank's pages

Nothing depends on a courier. If it is busy, or hasn't answered in 8 ms, the worker empties the pipe and stages the bytes, and
the late call finds nothing to touch. Only a read that is in a page fault is waited for, and never at the pipe's lock, where no signal could end the agent.
`ORRERY_COURIERS=off` does without them, and so does an agent or rank that is refused `splice` or `vmsplice`, or would be killed for them.

Between machines, each end works out a slice's [checksum](../docs/security.md#the-checksum) where the bytes already are. The courier sums the pages that it has just lent or filled, and the
worker sums what it stages or has mapped. A region may change while it is read, so it is summed from the copy that is sent, and a write is checked before it is stored.

Pages that are **lent** like this are read when they land, which is after the worker has finished with them. Two rules make that safe:

- The send ends only with the receiver's answer, or with the loss of the link, which resets the lanes. One that was dropped 2.5 s ago resets them itself, as a failed collective's does after 750 ms.
- After such a loss the application may reuse pages that are still on their way. So the receiver **confirms**: once the last slice
  has landed, it asks whether the send is still open, and only then completes.

Confirming costs a round trip, so only messages of 1 MB or more are lent, on links with a round trip of up to 2 ms. Reads and writes
are never lent. A courier may receive a read, but a write's slice is staged whole, in case its source dies half way through it.

Within a machine, the slices of an aborted transfer are **recalled**. A lane waits for the memory of one rank at a time, and only the operation at that end waits for the lane's step to end.
A transfer with a stuck slice is aborted at the next tick after its send has ended or its region has begun to close. So no leave, drop of a send or withdrawal waits for the other rank's page. A stuck slice keeps no pins.
A write is staged here too, unless both its ends are from the allocator.

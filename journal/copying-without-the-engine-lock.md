# Copying without the engine lock

**Decision.** The control thread makes the engine's copies itself, with the engine lock put down. If it is late, a thread that stands by takes the lock. This replaces porters and holdups.
[The copy queue](the-copy-queue.md) is the engine's half.

## The problem

A call on a rank's memory can take any time: [a page may be slow](bugs/memory/slow-page-of-one-rank-kills-the-agent.md), the rank may [hold the lock on its address space](bugs/memory/mapping-memory-in-one-rank-stalls-its-machine.md),
or it may [die and leave that to be freed by the caller](bugs/memory/agent-frees-a-dead-ranks-heap.md). So a porter thread made each call while the control thread waited, which was two switches of threads and about 8 us.
With a rank on every core that saturated the control thread. Undoing the porters alone took the full step from 825 to 545 ms (means of five runs on two hosts).

## The options

| Option | Full step, ms, from 825 | Verdict |
|---|---|---|
| One porter trip for all the reads that arrive together | 583 | Portable, but a lone read gains nothing, and holdups stay. |
| The control thread parks the engine's stack, and another thread takes it up after 1 ms | 548 | For x86-64 only, and no sanitizer understands it. Holdups stay. |
| The engine queues its copies, and the lock is put down between two events | [See the step's page](where-the-steps-time-goes.md) | Chosen. There is no stack to move, and a stuck copy is no special state. |

The first two were prototypes on 895818f.

## Choices that were argued, not measured

- **The lock is a counter,** odd while it is down. Putting it down and taking it again are two atomic operations, and a thread that is back late can't take it from a later call.
- **It is put down for one rank's batch at a time.** The other ranks' copies stay in the engine, so the thread that takes over just runs ordinary rounds.
- **The stand-by sleeps on a timer that the control thread pushes back.** A stand-by that looked every millisecond would wake a thousand times a second on some rank's core. A timer for each call would be a system call as dear as the copy.
  The timer is set 3 ms ahead, and again once less than 1 ms is left. The price is that a stuck call is overtaken after 1 to 3 ms, and that the stand-by wakes once after the last call of a burst.
- **A rank whose last batch was slow is overtaken at once.** Otherwise a stream of slow pages would cost all the other ranks up to 3 ms for each page.
- **No thread is special.** The rule is that the last free thread makes no call. Three stand by, so that two ranks can be stuck without harm to a third [after the user's threads have run out](bugs/memory/agent-without-a-thread-waits-for-a-slow-page.md).
  Porters covered any number, at a thread for each rank. Threads that were started for stuck ranks stay, as the next ones' stand-by.
- **A process is admitted only once its memory has been tried,** which is such a call too. Porters assumed the best of one that was slow.
- **At first, small copies never used the agent's mapping of the arena,** since [the look that makes that safe](bugs/memory/remote-read-sees-replaced-pages.md) is a system call, like the batch that it would save. That was wrong for atomics, which [take several calls each](bugs/memory/atomics-on-an-allocation-are-slow.md).

## What the cases show

The bystanders' worst round trip took 6 ms beside a page that takes 5 s, and 3 ms beside a rank that maps 3 GB. With porters it took 8 and 13 ms. Each is one run on four cores of a busy host.

## The design in detail

[The manual](../docs/data-path.md) keeps only the outline of this. The figures are those of wire version 18.

### Copies without the engine lock

A call on a rank's memory can take any time: a page may be slow to come in, or the rank may be in a long `mmap`. So the engine only queues its copies. In each round the control thread
takes them one rank at a time, puts down the engine lock, and makes one system call for that rank's reads or writes. Then it takes the lock again, and the answers leave with the rest of the round.

If it is not back in 1 to 3 ms, a stand-by thread takes the lock and is the control thread from then on. The late thread hands in its results when it has them, and stands by in turn. A rank whose last batch
was slow is not waited for at all.

- A rank has one batch in flight at most, so a slow page delays only that rank's copies.
- An atomic waits for one in flight on another thread if their words may be the same memory. Against other agents of the host it takes a lock on its word, for which a shared mapping or an `Allocation` uses an empty file, `/dev/shm/orrery-atomics-*`. A second lock, on an `eventfd`, keeps those of other users and containers off a shared mapping, and off an `Allocation` once a forked child uses Orrery too. Atomics on such memory give `bad_buffer` if the agent has no descriptors for these locks.
- The last thread that is not in a copy never begins one, so the engine runs even if the system refuses further threads.

These copies use `process_vm_readv` and `process_vm_writev`, or where those are denied a `/proc/self/mem` that the rank has handed over, with its `/proc/self/maps` for the pages' rights.
A batch that lies wholly in the allocator's arena goes through the agent's own mapping instead, from Linux 6.11, after one look at the rank's. Lanes use that mapping too, for 1 ms after the kernel has said that the rank still shares it.

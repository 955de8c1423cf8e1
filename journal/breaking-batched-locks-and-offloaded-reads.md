# Trying to break batched locks, offloaded reads and synchronous short cuts

**Result.** No wrong answer, lost data, late store or hang was seen. One call fails where the documents say that it shouldn't.
The programs were throwaways that checked every answer. Unless it says otherwise, each row is one run of the release build, on ten cores of a busy host.

## The find

**A cut at the broker's machine fails `MPI_Win_lock_all` once at members that have lost nobody.** Take three machines of four ranks, and cut machine 0 from machine 1.
A rank of machine 2 that calls `MPI_Win_lock_all` a second later gets `MPI_ERR_OTHER`. Its next such call succeeds, and so does the unlock. That happened at all four ranks, in both of two runs.
By docs/mpi.md, a call fails if it needs a lost rank, and then for good.

`LockBroker::resign` fails all who wait, on purpose: if they asked for themselves, they might meet the same cut and have their error late. See [the design](lock-all-in-batches.md).
So a fix has to let those callers watch the rank that the broker misses while they wait. They now do. The case is `mpi-cut-at-the-broker-fails-a-bystanders-lock-all`.

## What held

| Subject | What was tried | What was seen |
|---|---|---|
| Batches beside exclusive locks | 3x4 and 4x3, created and allocated windows, two threads with a window each. Writers keep a pair equal and look for stores of others. Holders of all locks read every pair twice, at times 300 ms apart, and leave accumulates to the unlock. | About 2,100 exclusive epochs and 6,100 shared ones, with no torn pair and the right sums. |
| The same, with faults | The broker killed or stopped while it held all locks, and another holder killed. Each of the three cuts between two machines. | No torn pair. The slowest epoch took 0.5 s after a kill, and 3.8 s otherwise. |
| Late records of a batch | 150 windows in a row at 4x3, each freed just after its epochs, and the last left to `MPI_Finalize`. | Right sums. |
| Communicators that the agent doesn't know | A wildcard receive or probe, or a collective, as the first call on a duplicate, a split and an intercommunicator. A rank was killed at 6x2 and 70x1, and an agent was stopped at 70x1. | Every survivor had an error: at once after a kill, and within 5 s of the stop. |
| The blocking `MPI_Alltoallv` | 300 calls at each of 3x3, 1x6 and 5x1, from all blocks empty to none. Gaps, a negative extent, an empty datatype with a null buffer, wild displacements of empty blocks, and spare room. | Right, and the words behind each block were untouched. A count that was wrongly 0 failed at every member. A block that was too long gave `MPI_ERR_TRUNCATE` at its receiver, while that call succeeded elsewhere. |
| A segment of 40 members | One member was late by 8 s, while another, over 16 places on, was killed or refused its call. | The others failed within a second. |
| Dormant sessions | At 2x40, 1,000 synchronous sends, each after 100 to 500 ms of silence. A lost doorbell would cost up to a tick of 50 ms. | The slowest took about 10 ms. |
| Offloaded reads, by the automatic trigger | Two launchers of ten pinned ranks on the same ten cores, with 512 reads in flight for each rank. Regions were withdrawn and poisoned, requests dropped, two ranks killed, and two left. | Three million right reads, no poison and no store after a drop. A temporary counter showed some 60,000 offloaded batches. |
| Offloaded reads and slow pages | Ten existing cases with reads and slow pages, under `ORRERY_OFFLOAD=always`. | All held. |
| Synchronous sends on a direct connection | About 27,000, with receives that were late by up to 0.9 s, cancels, truncation, a standard send behind, and a sender stopped for 0.2 s. `strace` showed a rank's own socket calls in one run. | None ended before its receive was posted. Each was cancelled or received, and in order. |
| Messages to oneself | 75,000 rounds of three, of up to 8 MB, in mixed orders of posts, with wildcards and truncation. | Right. |

## Not tried

The sanitizers, windows on Open MPI's own transports, a window of over 1,024 members, two threads in one window's epoch, and a synchronous send across a loss and a return.
`slow-page-holds-back-its-ranks-errors` reached no verdict, as the simulation had not been built.

# Strided buffers

## The problem

A particle-mesh code had to pack every face of its grid by hand. That takes the message's size again at both ends, and the unpacking can't happen while the rank computes.
The aim was strided and listed buffers with bounded memory and all five promises, in at most the best MPI's time for 256 MB.

## Where the layout lives

These three were argued, and only the last was built.

| Option | For | Against |
|---|---|---|
| The library cuts the message into packed pieces, each a message of its own | Nothing changes in the agent. | A plain receive can't take such a message, and a plain send can't feed such a receive without a whole copy. MPI's component does this, and [has that very limit](bugs/mpi/mpi-strided-message-takes-its-size-again.md). Order, truncation, claims and losses need a second protocol. |
| The engine's extents become buffers with a layout | It is explicit. | Every command, receive and slice grows, and the matcher, the puller and the copy queue all change. |
| **A packed address:** a range that no memory has, in which the blocks seem contiguous | The matcher and the engine only add offsets to addresses, so they stay as they are, and so do their promises. | The code that copies must know the tag. A plain buffer pays a few predictable branches. |

## Who copies

**The agent, block by block.** `process_vm_readv` looks up the pages of each block anew, so this is slow for short blocks. It remains as the fallback, since a stopped rank must not hold up a lane that others share.

**A courier packs 256 KB at a time,** through a private bounce buffer that the agent reads or writes. One in shared memory would still be copied once more, and would add 2 MB to every channel.

**A courier hands the blocks to `vmsplice` and `readv`,** as it does a plain buffer. A pipe has 256 places, each for part of one page, so this is kept for blocks of 4 KB or more.

The first version had only the first two ways, on the guess that the agent's own copy would do for long blocks. It did not. These are single runs of `orrery bench strided` on four cores of a busy host, in ms:

| Blocks of 64 KB | Open MPI | The agent copies | Couriers' pipes |
|---|---:|---:|---:|
| One machine | 30 | 79 | 33 |
| Two machines | 71 | 130 | 49 |

For short blocks, the courier's copy took about half of the transfer's CPU time. Prefetching a page ahead changed its cost as below: ms of CPU to pack and to unpack 256 MB, best of three on the same busy host.
Inlining the whole walk by force, and prefetching into the second cache only, gained nothing that the noise let show.

| Block | Without | With |
|---|---|---|
| 8 B | 94, 74 | 88, 75 |
| 32 B | 67, 30 | 31, 30 |
| 256 B | 27, 33 | 33, 33 |
| 2 KB | 32, 24 | 18, 15 |

## A courier that is late

No emptied pipe stops an unpack that has begun. So when the agent has waited 30 ms, it stores the same bytes itself, and two rules make the courier's late stores harmless:

- The library ends no request while a courier is still in its blocks.
- A slice for short blocks is held and checked before any of it is stored. Otherwise a courier that was stopped with damaged bytes could wake up and store them over the sound ones of the second try.

A call on long blocks takes its list from shared memory, so the agent disarms it by clearing the first address.

## Overlap

A receive must refuse blocks that overlap, and a test by strides alone would also refuse sound layouts, such as two interleaved arrays. So the check strips each dimension whose stride clears the shorter ones, which is all of a vector or subarray,
and merges the rows of what is left. The answer is exact, and is kept with the layout.

## Left open

A layout in the peer's region costs one access for each block. Sending the layout to the target's agent would need a new frame.

The aim has not been judged on a quiet host, or with eight or more cores a machine. `bench/compare --experiments strided` does that. In the first version's single runs on four cores, blocks of 8 B took 0.43 and 0.89 of Open MPI's time
on one and on two machines, and blocks of 256 B took 1.17 and 1.12. A later comparison of three runs was void, since the host's load changed Open MPI's own time fifteenfold.

## Memory, and lists of accesses

[The manual](../docs/strided.md) keeps only the outline of this.

- A list keeps about 4,096 accesses and 16 MB of writes in flight, with at least one for each peer, and the progress thread posts the rest. A long write goes in pieces, after a round trip that checks its bounds.

### Memory and speed

No copy of the whole message is made, except by a buffer-only send or of one that fits the send pool.

| For each | Extra memory |
|---|---|
| Block of a list | 16 B, and up to 80 B while the first receive checks for overlap. Strides that interleave are checked the same way, row by row. |
| Unfinished request | 160 B |
| Item of `read_many` or `write_many` | 40 B |
| Courier that has packed | 256 KB. An endpoint has up to eight. |
| Lane that is receiving short blocks | One slice of up to 4 MB, in the agent |

Blocks of 4 KB or more on average move as a plain buffer does. Shorter ones are packed by the rank's couriers, on several cores at once.
Without couriers, the agent copies them one by one, which is many times slower for blocks of a few words.
`orrery bench strided` [times a message of 256 MB](../docs/benchmarks.md).

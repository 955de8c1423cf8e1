# What a post and a completion cost in the library

**The problem.** A Larkspur rank posts thousands of halos in a step, and every nanosecond of that is on its critical path.
The aim was well under 100 ns for a post and for a completion, and a few for testing an unfinished request.

**How it was measured.** A throwaway thread stood in for the agent and completed each send at once, so only the library and
the rings were timed: medians over 1,000 bursts of 1,000 sends. The host was a busy VM, where a round trip between the same
two virtual cores took 180, 650 or 2,100 ns from one run to the next. Only runs with like round trips can be compared.

| ns, for 16 B (256 B) | Round trip | Post | Complete and drop | Buffer-only send, with flush | Test |
|---|---|---|---|---|---|
| **As built**, near cores | 181 | 73 (78) | 47 (49) | 123 (137) | 4 |
| **As built**, far cores | 510-540 | 135-172 (182-235) | 43-61 | 169-243 (296-324) | 4-5 |
| `std::mutex` for the spin lock, near | 229 | 87 (91) | 65 (65) | 138 (152) | 4 |
| Asking the kernel about every buffer, far | 1,050 | 661-690 (712-821) | 54-56 | 742-758 | 5 |
| `memcpy` for the compiler's `rep movsq`, far | 640 | 192-204 (275-305) | 54-57 | 264-269 | 5 |
| That and a write prefetch 1 KB ahead, far | 650-750 | 168 (136-262) | 55 | 234 (329-342) | 5 |
| Those and no fence (wrong: loses wake-ups), far | 620-730 | 125-159 (69-144) | 54-56 | 169-241 | 4-5 |

The last three rows build on each other, and so does the mutex row on the two before the last.

**What was kept.**
- A spin lock with a back-off. Its unlock is a plain store, which saved 14 to 18 ns a call. Nothing waits while holding it.
- A cache of pages that are known to be usable. Without it a bad pointer either crashes the caller or costs every good one
  about 500 ns. The price is a hole, which docs/api.md states: a page that is unmapped after it was seen.
- No count of references for each request. A session counts its handles under the lock that a post takes anyway.

**What wasn't.** The prefetch and the other way to copy made no difference that stood out from the noise. The guess that a
prefetch would hide the cache misses was wrong for a reader that keeps up: it has already taken the very line that is written
next. In a profile, 43% of the rank's time is in the fence after a post, waiting for that line.

**So the aim is met on near cores and missed on far ones.** What is left is one cache-line transfer for each post. Dropping
the fence would let transfers overlap. That needs the agent to call `membarrier` before it sleeps, and has not been tried.

**Spinning must yield.** With a rank pinned to one core and eight threads waiting in it, a spinner kept the core from the thread
whose turn it was. The conformance case with many threads took 120, 128 and 703 ms. Yielding after 20 us of spinning made that
86, 88 and 98 ms, and costs a short wait nothing.

## In the Larkspur step

This is a profile from after [the fault guard](the-fault-guard.md), [the send pool](the-send-pool.md) and the copy queue: `perf record -g -F 10000` of `orrery bench larkspur --machines 2 --ranks-per-machine 2 --cores-per-machine 2 --steps 6`,
on a host with a load of about 50. A rank makes 8,000 operations in a step, and the compute between them empties its caches.

| For each rank and step, without waiting | ms |
|---|---:|
| Ringing the doorbell of an agent that sleeps | 1.6 |
| Copying payloads into the pool and out of the ring | 1.0 |
| Touching receives' buffers | 1.0 |
| Taking completions | 1.0 |
| First touches of the pool and the rings, spread over seven steps | 0.6 |
| All the rest of the library | 2.6 |
| The progress thread, with its system calls | 0.3 |

That is about 2% of the step, and nearly all of it is cache misses or the doorbell. Three cuts were tried or weighed:

- **Prefetching requests and buffers for every batch of reports,** and not only from 8,192 requests up, gained nothing: 1,837 and 1,864 samples in the library, against 1,818 and 1,809. The misses moved into the walk along the ring.
- **Prefetching 2 KB of the ring as well** gained nothing either: 1,833 against 1,803. Neither was kept.
- **Touching the first byte of a receive's page,** whose line an earlier post has fetched, would save most of that row. But it lies outside the buffer, to which valgrind and tagged memory object. It was not built.

One system call was left, for each post from the allocator's memory. It guarded against a view of the agent's that no longer exists, and has gone.

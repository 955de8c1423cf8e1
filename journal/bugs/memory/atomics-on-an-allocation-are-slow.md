# Atomics on an allocation were fourteen times slower

**How it showed.** With [the copy queue](../../the-copy-queue.md), a burst of 30,000 atomics on an `Allocation` took 515 ms, where 895818f takes 38. Reads and writes of 32 KB took 2.4 times as long. It was never released.

**Found by.** A comparison with 895818f on traffic that the benchmarks don't have.

**Cause.** Since [the fix for replaced pages](remote-read-sees-replaced-pages.md), every small copy went by the rank's address. The reasoning was that a look at the rank's mappings is a system call, like the batch that it would save.
But atomics share no call: each made three, and the kernel walks the page tables for each page of a read or write.

**Fix.** A batch that lies wholly in the arena gets one look, and then goes through the agent's own mapping. Nothing is remembered: every copy of a batch was queued before its look.

| Option | |
|---|---|
| One read and one write for all the atomics of a batch | It would help ordinary memory and older kernels too. But a stuck batch would then exclude 16 words instead of one, and each word still costs two walks. Argued. |
| Read the text of the mappings before Linux 6.11 | That costs about as much as a full batch. Argued. |
| **One `PROCMAP_QUERY` for each batch** | Chosen. |

Each figure is one run, in ms, of two machines of two ranks on four cores of a busy host. Every rank makes that many accesses to the next.

| | 895818f | Before | 895818f again | After |
|---|---|---|---|---|
| 30,000 atomics | 38 | 515 | 38 | 36 |
| 30,000 reads of 64 B | 86 | 63 | 72 | 39 |
| 1,000 reads of 32 KB | 35 | 85 | 22 | 39 |
| 1,000 writes of 32 KB | 28 | 68 | 35 | 47 |

895818f had no checksum.

**Cost.** Before Linux 6.11, and in a batch that also has ordinary memory, these copies still cost what they cost in ordinary memory.

**Test.** `CopyExecutor.ABatchInTheArenaNeedsNoCopyByTheKernel`. The next test there, and the case `remote-read-sees-replaced-pages`, show that no look is trusted twice.

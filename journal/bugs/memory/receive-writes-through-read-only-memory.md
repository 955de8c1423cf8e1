# A receive wrote through read-only memory

**How it showed.** Where `process_vm_writev` is denied, a receive succeeded into read-only and inaccessible pages. So did remote writes and atomics, and sends and reads took
bytes from inaccessible ones.

**Found by.** The audit of 99c9612.

**Cause.** `/proc/self/mem` ignores the rights of private pages, and the library checked only the start of a buffer and the ends of a region.

**Fix.** The library [checks the whole buffer](bad-buffer-destroys-a-confirmed-message.md). A region may be protected after it was exposed, so the rank also hands its
`/proc/self/maps` to the agent, which looks the rights up before each access through the descriptor. The agent's own view of an `Allocation` is not bound by what the rank protects after a post.

**Cost.** The attachment carries one more descriptor, which the agent keeps only if it uses this way in. Each access then takes one more system call. Before Linux 6.11 it reads the
whole map as text, which is far slower. Neither was measured.

**Test.** `RankMemoryBy.KeepsToThePagesRights`, `MemoryMap.*`, `ChangingRegion.KeepsToTheRightsOfItsPages`, and the case of this name.

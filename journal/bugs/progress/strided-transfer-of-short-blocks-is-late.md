# A strided transfer of short blocks is late

**How it showed.** A message of 64 MB went between two machines on loopback, with a gap after each block at both ends. These are the best of three, in ms, on four cores of a busy host:

| Blocks | It took | Its bound | A loop of `memcpy` gathers them in |
|---|---|---|---|
| 1 B | 365 | 89 | 262 |
| 8 B | 79 | 90 | 35 |
| 64 B | 43 | 83 | 19 |
| 64 B, without couriers | 482 | 108 | 18 |

**Found by.** A reading of the limits against the contract, by a model.

**Cause.** The bound counts bytes, and each block costs some nanoseconds to pack and to unpack. Without couriers, the kernel looks up each block for the agent.

**Still open.** No fix was tried. Loops for each short length would shorten the first row. But blocks that lie a page apart take a miss of the cache each, so no code keeps the bound for every layout.
Without couriers, the agent could read a dense layout whole, but could not write one so, as the gaps must not change.

**Test.** The case of this name, which is expected to fail.

# Errors come later than a holdup explains

**How it showed.** Two of 4,000 fresh seeds of `--holdups` had a late error that the checks don't put down to [the open bug of stuck copies](held-up-rank-gets-its-errors-late.md).

| Seed | What is late | Cause, by reading |
|---|---|---|
| 98002674 | A leave fails 50 ms after its holdup and a pause of its machine have ended together. | The leave gives up a machine that has not answered only at a tick. |
| 98003699 | A receive into an unmapped buffer gives `bad_buffer` when the holdup ends, 6.1 s after its sender has left. | Its message has matched, and its copy waits behind a stuck one of other buffers. |
| 3952 | A leave succeeds one round trip after a stuck store has landed. | The writer's machine is told only after the store, and a success needs its answer. |
| 31039054, of a later search | A receive of a rank that is held up is 0.94 s late. | It has not been traced. |
| 62001973, and 61200136 with `--pairs --direct` | A leave succeeds 13 and 2.5 ms after its holdup. | As for 3952. |
| 501688 | A read that is already late by its holdup ends 0.3 s after that explains, when its rank has stopped receiving. | It was not traced. |
| 62200006, 62200751 and 62200805, with `--pairs --direct` | A receive gets its message 1.1 to 1.7 ms after the library's stuck copy has ended, and over 5 s after its sender went away. | The progress thread makes the copies that have piled up one by one. [A looser rule](../../restoring-the-simulations-checks.md#rules-that-had-become-too-loose) excused the first of these seeds. |

**Found by.** The simulation.

**Fix.** None has been tried.

**Test.** The case of this name, which replays those seeds and is expected to fail.

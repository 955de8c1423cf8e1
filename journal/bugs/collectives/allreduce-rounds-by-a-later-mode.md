# An allreduce rounded by a mode that was set after its start

**How it showed.** Every member starts an allreduce while rounding to nearest, and changes the mode before it waits. A member whose steps run inside the start, or on the progress thread, rounds to nearest. One whose steps run in its own wait or test uses the new mode. So the members of one allreduce succeed with different bits, and which member gets which depends on timing.

**Found by.** The independent test of collectives and layouts, by a model.

**Cause.** The starter's modes were applied only on other threads. The starter itself was trusted to have them still.

**Why the checks missed it.** The tests set a mode once, and kept it.

**Fix.** `FloatModes::Use` compares the modes as well as the threads, and puts the thread's own back even if a step throws. Collectives without an operator that can round no longer touch the modes at all.

**Cost.** A reduction of floating-point numbers reads the modes at each advance. Not measured.

**Test.** The case of this name, and `CollectivesUnderModes.RoundAsAtTheirStart`.

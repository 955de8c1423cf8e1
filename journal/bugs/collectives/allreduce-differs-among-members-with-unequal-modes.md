# Members with unequal floating-point modes got different bits from an allreduce

**How it showed.** One member has other floating-point modes than the rest, as when it alone has loaded a library that flushes denormals to zero. A short allreduce then succeeds with different bits at different members, so they can take different branches on a residual. A long one gives all the same bits.

**Found by.** The independent check of the core's promises, by a model.

**Cause.** In a short allreduce, several members each work out the same sum, under their own modes.

**Why the checks missed it.** All ranks of a test had the same modes, and the simulation's operator uses integers.

**Fix.** An allreduce has no root, so its signature carries the modes in that field. A member that sees other modes than its own sets a bit in all that it sends or publishes from then on, so all know by the end.
They then run the same schedule on their results, with an operator that picks the value whose bytes come first.

| Option | Why not |
|---|---|
| Fail such members as disagreeing | One rank may merely have loaded a library that flushes to zero, and its program worked. |
| Always use the default modes | The starter's modes are promised. |
| Let one member add up, and broadcast | Every short allreduce would take more hops. |

**Cost.** Twice the time where the modes differ, and otherwise a few instructions for each message. Neither was measured. An allreduce's signature has changed.

**Test.** The case of this name, and `CollectivesUnderModes.ThatDifferGiveAllTheSameBits`.

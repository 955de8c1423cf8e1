# Bystanders' messages and atomics waited for a rank that was held up

**How it showed.** For as long as one rank's page took, its neighbours' messages to the same receiver stood still. So did atomics on any rank of its machine, if their word had the same place in its page as a stuck one.
In a program whose ranks all allocate alike, that is the usual case.

**Found by.** The simulation, once it could hold up copies at random.

**Cause.** All ranks of a machine share one line to each receiver, and a payload that had to go eagerly stalled it. And two ranks may expose the same memory, so the agent assumed that they did.

**Fix.** No line stalls any more. The envelope goes alone, and its payload is collected after the holdup, with or without a receive. An atomic waits only if its own word is in a shared mapping, or is the same address of the same process.

**Cost.** On the wire, a `collectable` payload may now have 256 KB instead of 64. While an atomic is stuck, one on the same place in a page costs a look at its rank's mappings.

**Test.** `HeldUp.ItsMessageStallsNoOtherToTheSameReceiver`, `HeldUp.ItsAtomicDelaysNoneOnOtherMemory` and `MemoryMap.TellsSharedFromPrivate`.

# A cut spared the wildcards of other engines

**How it showed.** Six machines had two engines each, and machines 0 and 3 were cut apart. Rank 0 sent to rank 6. The wildcards of those two failed, but those of ranks 1 and 7, on the same machines, went on waiting.

**Found by.** [Breaking several engines](../../breaking-several-engines.md), by reading.

**Cause.** Each engine has its own failure detector, which watches only its neighbours and those that it has business with. Nothing told it that a sibling had met a cut.

**Fix.** An engine that doubts the path to another, or is introduced to one that does, tells its siblings. Each engine then looks at every engine of that machine, and decides by its own lease as before.

**Cost.** While a machine is in doubt, its watchers' siblings ping all of its engines. With one engine nothing changes.

**Test.** The case of this name.

# A live address is refused as dead

**How it showed.** In `tests/promises`, with `--workload endpoints`, a machine rejoined behind a cut. `orrery_group_add` then failed with `peer_died` for the
addresses of its new, live endpoints. A cut of 1.5 s is enough, and it was so at 99c9612 too.

**Found by.** The promise check.

**Cause.** The agent took every address whose card was not the one on record for history, even if the card was the later.

**Fix.** The address gets its name, its start is challenged, and [operations wait until that has taken its place](../collectives/making-a-group-waits-behind-a-cut.md). The address alone is not believed, since it may be damaged, and only a fresh
challenge settles which start has a place. And an address of this machine's own earlier start now always gives `peer_died`. It used to give `bad_argument` if the slot was not in use yet.

**Cost.** None beyond what that page names.

**Test.** `Resolver/UnmetStart.*`, and the case.

# A live address is refused as dead

**How it showed.** In `tests/promises`, with `--workload endpoints`, a machine rejoined behind a cut. `orrery_group_add` then failed with `peer_died` for the
addresses of its new, live endpoints. A cut of 1.5 s is enough, and it was so at 99c9612 too.

**Cause.** The agent took every address whose card was not the one on record for history, even if the card was the later.

**Fix.** Such a start is challenged, and the answer waits until it has taken its place, or fails with `peer_unreachable` after 4 s. The address alone is not believed, since it may be damaged, and only a fresh
challenge settles which start has a place. And an address of this machine's own earlier start now always gives `peer_died`. It used to give `bad_argument` if the slot was not in use yet.

**Cost.** Making or growing a group can wait, in that case only.

**Test.** `Aliases.AnAddressOfAStartThatHasNotBeenMetWaitsForItsAnswer`, and the case.

# A live address is refused as dead

**How it showed.** In `tests/promises`, with `--workload endpoints`, a machine rejoined behind a cut. `orrery_group_add` then failed with `peer_died` for the
addresses of its new, live endpoints. A cut of 1.5 s is enough, and it was so at 99c9612 too.

**Cause.** Not traced. The address is refused only until the caller's machine has met the new start.

**Fix.** None has been tried yet.

**Test.** `tests/cases/live-address-is-refused-as-dead`.

# A receive hung when a leaver was killed and restarted

**How it showed.** A sender was killed during its leave, with a large message under way, and was restarted. The matched receive never completed.

**Found by.** The audit of 99c9612.

**Cause.** A slice that can't be read from an exiting process makes its transfer wait for the news of that death, unless the slot is known to have been left. A leaver's death is
never announced, and once the successor was known the slot no longer showed the leave.

**Fix.** `Losses::succeed_leaver` ends every pull from the leaver with `peer_left`, and not only the reads. With `--leavers`, the simulation now kills a third of its leavers in mid-leave.

**Cost.** None. The send of such a message has failed already.

**Test.** `KilledLeaver` in `tests/core/protocol/leaving_test.cpp`, and `tests/cases/receive-hangs-when-a-leaver-is-killed-and-restarted`.

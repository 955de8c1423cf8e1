# A death between two leavers was never told

**How it showed.** A rank left, and was restarted behind a cut that ended the link. That successor died, and the next one left. After the cut had healed, the other side got no event at all, and its wildcards waited for ever.
If the next one lived, there was an event of a restart, but none of the death. The seeds were 5119172 and 5121095, with `--leavers`.

**Found by.** The simulation, once [a leaver in a slot no longer excused every loss in it](../../restoring-the-simulations-checks.md).

**Cause.** A roster names a slot's present start, and the earlier ones that have left. A leave on top of a leave was taken for old news, and nobody looked at the starts in between.

**Fix.** A machine remembers up to which start a slot's ranks have all left. One that the roster skips after that has died, and is reported so. What the leavers sent stays receivable.

**Cost.** 16 bytes for each peer that an agent knows. The wire is unchanged.

**Test.** `HiddenSuccessors` in `tests/core/protocol/leaving_test.cpp`.

# A second restart hid a killed leaver's hole

**How it showed.** As [with one restart](killed-leavers-held-messages-vanish-before-its-successors.md), but the successor returned 1 from main while the receiver computed, and was restarted too. The receiver got only `restarted` with `peer_left`, and skipped 744 lost messages.

**Found by.** The independent test of that fix, by a model.

**Cause.** The cause of the first return was all that told of the loss, and the library lets a later return replace one that has not been taken.

**Fix.** A return that names a failure, and that no loss came before, is kept ahead of a later one with `peer_left`.

**Cost.** One more event in this situation.

**Test.** The case of this name.

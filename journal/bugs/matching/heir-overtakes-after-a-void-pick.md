# An heir overtakes after a void pick

**Promise.** 2: the order of one sender's messages.

**How it shows.** Rank 0 is at its cap. Rank 2 has sent tag 4 and is stopped. Rank 3, on the same machine, has sent tags 5 and 6. The control stream stalls for about a second, around the end of rank 2's lease. Meanwhile rank 0 posts a wildcard for tags 4 to 7 and a receive for tag 6, cancels both, and posts the wildcard again. That gets 6, and the next receive gets 5.

**Cause.** Two fixes met, a0d0789 and b22c5eb. The first wildcard's pick, tag 4, is made void, so `Inbox::receive` finds no target and skips `Searcher::note_arrival`. The lapsed search stays, though the sender has ended it, and vouches for tag 6, which was picked for the other receive.

**Fix.** `note_arrival` is called for the slot's tenant whatever life the frame names, as is done for `note_bypass`.
Since then, lapsed searches and their heirs [have been removed](short-probes-with-pauses-never-see-past-the-cap.md).

**How often.** 9 of 11 runs with the stall at 2.8 to 3.2 s. None of 6 with `CONTROL=no-stop`, and none of 6 with `CONTROL=unlike`.

**Found by.** A tester of the latest fixes.

**Cost.** None.

**Test.** The case of this name.

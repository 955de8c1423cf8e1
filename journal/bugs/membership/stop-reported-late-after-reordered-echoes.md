# A stop was reported late after reordered echoes

**How it showed.** A rank was stopped. Its machine was paused for 1.1 s, woke for a moment, and lost power. Another machine's ranks had not been told 5 s after the stop. Seed 8564537 of `--flaps` showed it at 99c9612.

**Found by.** The simulation, in the audit of 99c9612.

**Cause.** The woken machine answered old pings both before and after it had found the rank overdue. An answer that listed the rank renewed the lease in full. An answer to a later ping, which had
been made earlier and did not list it, then erased the entry. Nothing was left to end the wait in time.

**Fix.** A reply that admits to a silence of 2.2 s or more leaves the entries of overdue ranks standing. Its other entries count as before.
At first an overdue entry still gave way to any other for its slot, even to the death of the rank's predecessor. The seed 7365589 found that, and entries are now told apart by their life too.

**Cost.** None.

**Test.** `FailureList.AReplyFromBeforeARankWasFoundOverdueDoesNotEraseIt` and `FailureList.NorDoesOneThatListsItsPredecessorsDeath`. The case of this name runs those tests.

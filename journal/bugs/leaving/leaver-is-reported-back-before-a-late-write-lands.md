# A leaver was reported back before a late write had landed

**How it showed.** A write or atomic is stuck on a slow page of its target, and fails at its origin after a cut or a stop. The target then leaves. The origin hears that it is back, and the write lands after that. It was never shown on real processes.

**Found by.** The simulation. The documents listed it as a limit.

**Cause.** Only a target that was present was kept out of the roster while a store into it was stuck. But to a machine that has lost a peer, its leave is a return too.

**Why the checks missed it.** The simulation had shown it, and its fence was then loosened to leave out a target that is leaving. It covers those again.

**Fix.** `RankLifecycle::may_tell` withholds the leave from that machine until the store has landed.

**Cost.** That machine hears of the leave only once the page has come.

**Test.** `StuckStore.LandsBeforeItsTargetHasLeftAfterACut`, `StuckStore.LandsBeforeItsTargetHasLeftDuringACut` and `StuckStore.LandsBeforeItsTargetHasLeftAfterAStop`. They are simulated, and were not run on the old code.

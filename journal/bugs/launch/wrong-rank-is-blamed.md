# The wrong rank was blamed

**How it showed.** Rank 2 returned 42 from `main`, and the others failed for that reason. In about half of the runs the launcher named one of those,
and exited with 1.

**Found by.** The audit of 99c9612.

**Cause.** A rank leaves the job before its process ends, so its victims can exit first. The first to be reaped was blamed, and the stop could kill
the culprit on its way out.

**Fix.** The agent tells its launcher when a rank begins to leave or is found dead, before any peer can know. A failure within 2 s of that dates from
then, and a stop spares the rank for those 2 s. The hub orders the stop at once, but names the earliest failure only when every machine has told its
own. Real machines have different clocks, so the link converts times by the least difference that its last eight pulses have shown. That includes the
shortest trip to the hub, which keeps a cause before its effect.
With arrivals timed when the hub woke, 1 of 60 jobs of four real machines on a busy host still blamed a victim. With the kernel's time stamps, 0 of 300 did.

**Cost.** A stop reaches a rank that has just left up to 2 s later, and its reason may come up to 3 s later. A rank that takes more than 2 s from its
leave to its exit is still not blamed. On real machines, neither is one whose last eight pulses were all delayed on their way by more than its peers took to fail.

**Test.** The case, `Stop.ARankThatHasLeftIsBlamedThoughItsVictimsExitFirst`, `Stop.ARankThatHasLeftAndRunsOnIsEndedLikeAnyOther` and
`RealMachines.EveryLauncherBlamesTheRankThatLeftFirst`.

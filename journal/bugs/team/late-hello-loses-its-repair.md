# A hello that came during a confirmation lost its repair

**How it showed.** A restarted process had no vote 17 s later, though its team confirmed a checkpoint about twice a second. It was seen only in the simulation.

**Found by.** Seeds 13417 and 14230 of `simulate_team --recurring --most-machines 8`.

**Cause.** A wish for a repair rides on a participant's next `Ready`. One that came between that report and the confirmation was cleared by the confirmation. Hellos and checkpoints are both regular, so that could happen many times in a row.

**Why the checks missed it.** The older seeds have few checkpoints after their faults, unless their steps are long.

**Fix.** Such a wish is kept for the next checkpoint.

**Cost.** None.

**Test.** `TeamSimulation.LateHello`, which is that seed.

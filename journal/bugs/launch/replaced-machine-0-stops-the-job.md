# A replaced machine 0 stopped the job

**How it showed.** Machine 0 was cut off and brought back elsewhere with `--rejoin`. The old start's rank then used up its restarts. When the cut healed, the other machines were stopped, or under `continue` exited with that rank's status.

**Found by.** A tester of the operator's tools.

**Cause.** The hub lives in machine 0's launcher, so it heard of the old start's failure before the news of the rejoin could cross the cut. The others obeyed it.

**Fix.** A launcher whose agent has met a later start of machine 0 no longer listens to the hub. The agents give it the verdict and the order to stop, and they ignore a start that has been replaced.

**Cost.** As when machine 0 has died, the status is then that of some failed rank, and not always of the first.

**Test.** `tests/cases/replaced-machine-0-stops-the-job`.

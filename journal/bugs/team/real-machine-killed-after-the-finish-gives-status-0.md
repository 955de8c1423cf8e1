# A real machine that was killed after the finish gave the status 0

**How it showed.** Every rank had heard that the team had finished, and worked on. Machine 0 of three was killed whole. Its last work was never done, and the other launchers exited with 0.

**Found by.** Reading, by the model that fixed [the same on one host](machine-killed-after-the-finish-gives-status-0.md).

**Cause.** A launcher ignored every machine that was gone, once the team had finished. The hub can't tell of that if it is gone itself, or if the machine had rejoined.

**Why the checks missed it.** The tests killed only a rank after the finish, and a machine only before it.

**Fix.** Heartbeats say whether their machine has ranks that have heard of the finish and still run. An agent tells its launcher if such a machine never finished. In a job of over 64 machines that has lost its hub, only the agents that had heartbeats from that machine know.

**Cost.** Seven bits of the heartbeat's `farewell` byte. Further bytes were tried first, and the longest heartbeat then passed its limit of 1,200.

**Test.** The case of this name.

# An acknowledgement overtakes a wildcard

**How it showed.** `simulate --direct --seed 500585` had a wildcard that took a message, though one loss was unacknowledged at its post. The rank had been told of that loss, and acknowledged it in the same instant. The message was whole and in order.

**Found by.** The simulation, in a search of 3,000 seeds of `--direct`.

**Cause.** A receive waits for the answers to earlier acknowledgements. `AcknowledgementRun` merges those of neighbouring ranks, also across a receive, which is no command for the agent.

**Fix.** None has been tried. A receive that is put off could end the run.

**Test.** The case of this name, which is expected to fail.

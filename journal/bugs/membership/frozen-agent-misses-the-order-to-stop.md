# A frozen agent kept the order to stop from its machine

**How it showed.** Machine 1 had rejoined, and its rank was not attached: it had yet to join, or was no native program. Its agent was frozen. Then a crash loop on machine 0 stopped the job. Machine 0's launcher exited with 3, and machine 1 ran on for ever.

**Found by.** A tester of the operator's tools.

**Cause.** Only attached ranks watched the agent, and a launcher whose ranks had all ended or that had the order already. Without a link to the hub, nothing else brings the order.

**Fix.** An agent always sends its owner a pulse. Wherever the agents may have to carry the order, the launcher kills one that has been silent for 10 s, also while ranks run. The other agents hold the order for 15 s, so the successor gets it.

**Cost.** A packet from each agent to its launcher four times a second. On such a machine an agent that a debugger holds for 10 s is replaced, even if no rank is attached.

**Test.** `tests/cases/frozen-agent-misses-the-order-to-stop`.

# Restarting a rank that left

**The problem.** A rank that returns 1 from `main` destroys its `Job` on the way, which is a clean leave. The launcher saw a failure and restarted it,
and the agent refused each successor with "this rank has left the job already", until the restarts were used up and the job ended.

**Who may take a leaver's slot.** These options were argued, not measured.

- **Anybody.** Then a program that joins twice by mistake would look like a restart to all its peers, under any policy.
- **Nobody, but the leave is announced only once the process has exited.** A rank may leave and compute for an hour, and its peers would wait for that.
- **One successor, when the launcher says so (chosen).** The launcher's notice of the exit says whether it restarts the rank. The agent reads those notices
  before it answers a process that attaches, so their order doesn't depend on the 0.1 s between them.

**What peers hear.** The first version reported a loss and then a restart, and dropped the old process's unreceived messages. But the contract keeps a clean
leaver's messages receivable and fails no wildcard for it, whatever the process does afterwards. So peers now get `restarted` alone.

A leave is told only to linked machines, so the others first heard of the slot when it had a new generation, and took that for a death. A roster
now repeats the last leave in front of the successor. Machines of other jobs don't get that frame, as they may never have known the leaver.

In a simulation that was changed for the purpose to restart most leavers, 57 of 8,000 seeds still reported such a rank as `peer_died`. The ones that were traced were machines of
other jobs. That report was left, since the process did fail. With it allowed, one seed was flagged: a wildcard receive waited 3.7 s for a successor's message, until its rank
acknowledged the restart. That is the price of failing no wildcard. A rank that never looks at its events would wait for ever.

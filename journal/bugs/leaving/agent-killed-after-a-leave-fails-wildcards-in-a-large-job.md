# An agent that was killed after a leave failed wildcards in a large job

**How it showed.** On 66 machines, an agent was killed and replaced just after an endpoint's leave. Wildcards on machines with no link to it failed with `peer_died` for the leaver.

**Found by.** The independent test of the fixes, by a model. It was a regression of [the news in runs](../team/eighth-generation-links-every-two-machines.md). Ranks and the first eight slots had had the race before.

**Cause.** The news of a leave waits for its turn at each hop, and the successor pings every machine at once. Whoever met it first dropped the news, and lost the leaver with the old agent.

**Fix.** A machine passes on what it knows before it takes the successor. That alone left 2 of 833 wildcards failing, in both runs. So the successor also tells of the further endpoints that the ledger has as left, in the pong that introduces it.
A pong has room for 19 runs. [Ranks came later](agent-killed-after-a-ranks-leave-fails-wildcards-in-a-large-job.md).

**Cost.** A successor's pongs are longer until it has a link.

**Test.** The case of this name.

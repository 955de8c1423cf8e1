# A collective blamed a survivor that had left

**How it showed.** Twelve machines broadcast in turn, and one rank was killed. Each survivor left when its collective failed. Within 18 jobs, in four runs of four, another survivor's error named such a leaver, and not the killed rank.

**Found by.** A tester of the clients.

**Cause.** A member believed `peer_left` unless it had heard of the death itself. The leaver's farewell, which names the culprit, had reached its agent, but only a receive that waits hears one.

**Fix.** A member that meets `peer_left` first asks its own agent whether the collectives' context has been closed, and takes the blame from there.

**Cost.** One question to the agent, in a collective that has failed.

**Test.** The case, which then held in 600 jobs.

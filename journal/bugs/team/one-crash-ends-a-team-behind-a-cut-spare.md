# One crash ended a team behind a cut spare

**How it showed.** A team had two working machines and a spare. The path between machine 0 and the spare failed for good, and the team worked on. Later the rank on machine 1 was killed and restarted. Machines 0 and 1 were sound and had every shard, yet the team ended with `no_quorum`, and its checkpoint was gone.

**Found by.** The independent test of the operator's tools, by a model. Random runs hit it 3 times in 100.

**Cause.** The next view needed the spare's vote. The prepare got that through the restarted rank, which is no voter. The accept went only to voters, and used only those as relays, so every ballot failed.

**Fix.** The accept also asks through the processes that have answered the prepare without a vote.

**Cost.** None was seen. Relays are used only once a request has gone unanswered.

**Test.** The case of this name.

# A collective blamed a member by another group's numbers

**Found by.** A tester of the core.

**How it showed.** The rows and columns of a grid shared a context. After a death, a column of two blamed its member 2, and the other row a live member.

**Cause.** A closed context kept the culprit as a rank of whichever group had failed, and every group read that as one of its own.

**Fix.** It keeps a digest of the culprit's whereabouts, which is the same in every group and under every agent. A group that doesn't have that member blames `no_rank`, and passes the digest on.
Another agent's own name for a culprit, which was read as this agent's, is believed only for a rank of that agent's job.

**Cost.** One pass over the members when a collective fails.

**Test.** The case.

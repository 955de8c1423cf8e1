# An agent on all IPv4 addresses announced an IPv6 one

**How it showed.** The meeting's name has both families, and a launcher has `--listen 0.0.0.0:7001`. The job starts, and after about 4 s its sends fail with "its machine cannot be reached".

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** A wildcard is announced as the address by which the machine has met the job, and the meeting prefers IPv6.

**Fix.** Such a launcher uses only the IPv4 addresses of `--meet` or `--rejoin`, and refuses to start if there is none. Machine 0 may still hold the meeting at `[::]`, and refuses the job if all others come by IPv6.
Listening in both families was argued against, as it would open a port that the user has not asked for.

**Cost.** With that option on machine 0, a host without IPv4 doesn't find the meeting. It could not have reached that agent.

**Test.** The case of this name.

# Two early leavers left the third no quorum

**How it showed.** Of three processes, two destroyed their Teams 0.3 s after joining, and the third joined at 2.5 s. In a tenth to a third of the runs the team ended with `no_quorum`, with no fault.

**Found by.** The independent test of a fix, by a model.

**Cause.** A leader kept promises from before their givers began to leave. Such a leaver got a slot in the first view, and so went without a vote. [Handing over the lead](spares-that-lead-and-leave-end-a-slow-start.md) made it likelier that just one promise was stale, which left two members.

**Fix.** In the first prepare, a leader counts a promise as a leaver's once it has heard of that leave, or is leaving itself. 96 of 96 jobs then finished, and 32 of 32 without the 0.3 s.

**Cost.** None. A leaver tells only the first 32 members, so a later leader may still hold a stale promise until its next ballot.

**Test.** The case of this name.

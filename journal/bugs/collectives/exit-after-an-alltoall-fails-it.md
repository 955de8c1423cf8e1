# An exit after an alltoall failed it at the others

**How it showed.** Members exited without `leave` as soon as an alltoall of 8 B had succeeded there. On four machines with three ranks each, it failed at others in 5 of 14 jobs.

**Found by.** The author of [a related fix](exit-after-a-barrier-fails-it-at-the-others.md), a model.

**Cause.** A dead sender's message is set aside if it has no receive yet. A relay posted those for the other relays' answers only after its own work. A long reduction posted a phase's receives and sends in turns, which leaves a far shorter gap.

**Fix.** Both post the receives first. None of 300 such alltoalls then failed, cold or warm, and none of 100 allreduces of 160 KB. The latter had failed too rarely for that to show anything.

Gathers, scatters, scans, long broadcasts and long allgathers failed in none of 16 or more jobs each, but some of them still post receives late, and the documents promise nothing for them. A short broadcast failed in all 16 jobs in which a member entered after the root had exited, as a group that has lost a member must. A closing barrier would mend all but that one, and was not taken, for its cost in every call.

**Cost.** None is known. Not measured.

**Test.** The case of this name.

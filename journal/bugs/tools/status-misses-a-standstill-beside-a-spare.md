# `orrery status` misses a standstill beside a spare

**How it showed.** All working ranks of a team wait in wildcard receives. `orrery status` reports a standstill only if the job has no spare.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** A live rank without an operation may be computing, and so rules a standstill out. A spare has only the receives that every member of a team keeps posted.

**Fix.** A process without a slot keeps one more receive posted, with a tag of its own in the context of the team's recoveries. `orrery status` leaves such a process out when it looks for a standstill. Leaving out every member without an operation would have been wrong, as it calls one that computes deadlocked.

**Cost.** One posted receive at each spare, and a new meaning for that tag on the wire.

**Test.** The case of this name. It also has the spare take a slot and compute, which must give no standstill.

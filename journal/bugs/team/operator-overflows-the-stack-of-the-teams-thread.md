# An operator overflowed the stack of the team's thread

**How it showed.** A reduction's own operator has 320 KB of locals, and works in a Job. In a Team the rank dies of SIGSEGV within a few steps, because the operator also runs on the thread "orrery-team", whose stack has 256 KB. The frame is longer than the guard page, so it could overwrite other memory instead.

**Found by.** The independent test of a user's particle code, by a model.

**Cause.** Whichever thread calls on an endpoint may advance its collectives. The team's threads do call on a generation's, and had stacks of 256 KB.

**Why the checks missed it.** No test of a team had an operator of its own.

**Fix.** Both kinds of thread have 1 MB beyond their own needs. Keeping them from advancing collectives would also keep a slow operator from holding up the team's protocol. That would add a check to the path of every short collective, and was not built.

**Cost.** 1 MB of address space for each such thread.

**Test.** The case of this name.

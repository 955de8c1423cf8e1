# A job on one host exits with 0 after a crash on a rejoined machine

**How it showed.** A job on one host has lost a machine, which was brought back with --rejoin. The team finishes, and that machine's rank then crashes with SIGSEGV amid its last work. The job's launcher prints "a rank failed with status 139", and exits with 0.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** src/launch/coordinator.cpp: `Coordinator::status` skips every machine's status over 128 once the team has finished, taking it for the death of that machine's own process. But the machines also exit with the status that their agents have heard from the rejoined one, of which the hub knows nothing.

**Fix.** A machine tells the hub of any failure of a rank that it ends with, so the coordinator need not guess from an exit status.

**Cost.** One more message to the hub from a machine that ends with a failure.

**Test.** The case of this name, which fails without the fix.

# The guard against a reused process id was a matter of odds

**How it showed.** Read from the code, and then staged in a unit test: the agent reads and writes a process that has a dead rank's id, if that has writable memory where the
rank's guard page was. A process with a huge sparse mapping, as a rank's arena is, makes that far likelier than one page would.

**Found by.** The audit of 99c9612.

**Cause.** `process_vm_writev` names a process by its id. An agent that is paused, or busy, hears of a death after the id may have been reused. Only the guard stood in the way.

**Fix.** The agent looks at the rank's death mark before each such call, and after a read too. The kernel sets that word when the rank dies or replaces its program, before the id
is free. That settles reads. A write needs [more](../security/write-reaches-a-process-with-a-reused-id.md), as the agent may be stopped between its look and its call.

**Cost.** One or two loads for each copy.

**Test.** `RankMemory.AfterTheRanksDeathNothingIsTouchedThoughAGuardIsThere`.

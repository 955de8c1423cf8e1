# Output was lost with the status 0

**How it showed.** A job printed its results to a full disk. The launcher said nothing, and exited with 0.

**Found by.** The audit of 99c9612.

**Cause.** A failed write only closed the rank's pipe, which a rank that writes no more never notices.

**Fix.** Any error but a reader's leaving is a failure with the status 1, and is named. Under `stop` it ends the job. At the end the launcher also
closes a copy of each stream, since some file systems tell of errors only then.

**Cost.** Under `stop`, a full disk under standard error ends the job too.

**Test.** The case, and `Run.OutputThatCannotBeWrittenFailsTheJobUnderEveryPolicy`.

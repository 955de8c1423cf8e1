# A failure was forgotten while another process held the rank's output

**How it showed.** Under `continue` or `restart`, a rank failed with 3 and left a process that held its output. Within 2 s another rank called `MPI_Abort(7)`. The launcher exited with 7, and no line said that the first rank had failed.

**Found by.** A tester of the operator's tools.

**Cause.** Such an ending is put off for up to 2 s, so that [the rank's filter may finish](failed-ranks-last-words-die-in-its-filter.md). Once a stop had begun, a failure counted only under `stop`, and only if the rank had not been asked to end by then.

**Fix.** A stop first settles every ending that was put off. A rank that fails during a stop without having been asked to end is named under every policy. It counts for the status as it would have before the stop, which under `restart` is only if it could not have been started again. A failure that can't be restarted keeps its date.

**Cost.** If a stop comes within those 2 s, the line that names the rank may come before its filter's last words.

**Test.** `tests/cases/failure-is-forgotten-while-its-output-is-held`.

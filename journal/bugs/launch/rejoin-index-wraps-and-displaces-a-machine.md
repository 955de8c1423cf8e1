# A rejoin's index wrapped, and displaced a machine

**How it showed.** `--rejoin` with `--machine-index 65537` started as machine 1, and shut the live one out.

**Found by.** The audit of 99c9612.

**Cause.** The index had no upper bound under `--rejoin`, and was cut to 16 bits.

**Fix.** An index that no job can have is refused, with the status 2.

**Cost.** None.

**Test.** The case, and `Run.BadOptionsAndSettingsAreExplained`.

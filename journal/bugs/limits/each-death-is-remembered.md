# Each death is remembered

**How it showed.** A rank serves short-lived endpoints whose processes end without leaving. Its heap grew by 610 KB for 1,500 of them, and by 8 KB if they left.

**Found by.** The audit of the known limits, by a model.

**Cause.** An endpoint [forgets only acquaintances that have left](long-job-grows.md). The record of a death keeps later operations with that address failing, and tells a successor from a stranger.

**Fix.** None was built.

**Test.** The case of this name, which is marked as open.

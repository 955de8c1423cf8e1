# `orrery status` tried only one address of a name

**How it showed.** A job keeps to IPv4, and met at a name that has both families. `orrery status --agent NAME:PORT` was refused, as if the job had ended.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** It took the name's first address, and an agent listens at only one.

**Fix.** It tries each in turn, as `--meet` and `--rejoin` do, and gives each one's reason if all fail.

**Cost.** Each address that stays silent takes one `--timeout`.

**Test.** The case of this name.

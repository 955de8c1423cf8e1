# A name that resolved late ended a machine

**How it showed.** A machine that started before the meeting's name existed exited with the status 2.

**Found by.** A model that tried the product on the set-ups of ordinary clusters.

**Cause.** `--meet` was looked up once.

**Fix.** A machine that dials looks the name up twice a second for as long as it waits, so it also follows a name that moves. Machine 0 waits for its own name.

**Cost.** A mistyped name is reported at once, but ends the launcher only after `--meet-timeout`.

**Test.** The case.

# A short patience ended every spare

**How it showed.** With a `patience` of 1 s or less, every spare gives up a moment after the start with "no quorum", though nothing has failed, and is not restarted. The first kill then ends the job for want of members.

**Found by.** The independent test of teams, by a model.

**Cause.** A spare's patience ran from the last answer to its hello, and it says hello once a second.

**Why the checks missed it.** The simulation's patience is 150 s, and the tests' at least 6 s.

**Fix.** It begins 5 s after that answer. A participant's also begins only once a silence has been noticed.

**Cost.** A spare that is left alone gives up 5 s later.

**Test.** The case of this name.

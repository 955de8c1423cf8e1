# An exit after an allreduce of 16 KB could fail it at the others

**How it showed.** What is left of exit-after-a-barrier-fails-it-at-the-others. An allreduce of 16 KB between machines counts as short. If its members exit as soon as it has succeeded there, it fails at some that are not the leaders of their machines.

**Found by.** The independent test of the fixes to collectives and atomics, by a model.

**Cause.** It was put down to staging, but the case is cold and stages nothing. A message of over 8 KB whose copy is left to the progress thread is matched only tentatively. If the news of its sender's death comes first, it is set aside, and its context closes.

**Why the checks missed it.** The jobs that tried the first fix had 8 B or 160 KB.

**Fix.** A collective's message is matched for good, since no other receive would get it, and a bad buffer breaks its group anyway. The news of the death then waits for the copy, as it does for a message of up to 8 KB.

Two earlier steps fell short. Posting the receive of a receipt before its offer closed another gap, and changed nothing here. Touching the pages of a receive of up to 64 KB brought the failures from about one job in two to 2 in 2,280, and is gone again.

**Cost.** None.

**Test.** The case of this name.

# An exit after an allreduce of 16 KB can fail it at the others

**How it showed.** What is left of exit-after-a-barrier-fails-it-at-the-others. An allreduce of 16 KB between machines counts as short. If its members exit as soon as it has succeeded there, it fails at some that are not the leaders of their machines.

**Found by.** The independent test of the fixes to collectives and atomics, by a model.

**Cause.** It was put down to staging, but the case is cold and stages nothing. A message of over 8 KB whose copy is left to the progress thread is matched only tentatively. If the news of its sender's death comes first, it is set aside, and its context closes.

**Why the checks missed it.** The jobs that tried the first fix had 8 B or 160 KB.

**Fix.** Only in part, so the case is open. Posting the receive of a receipt before its offer closed another gap, and changed nothing here. A collective now touches the pages of a receive of up to 64 KB, so that a waiting thread copies at once.
That brought the failures from about one job in two to 2 in 2,280. The rest are presumably those in which the progress thread reads the message. The idea for them is to match a collective's messages for good, since a bad buffer breaks its group anyway.

**Cost.** Up to 16 touches for such a receive. Not measured.

**Test.** The case of this name, which is marked as open.

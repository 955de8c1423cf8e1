# A slow operator delays its rank's messages

**How it showed.** A rank started an allreduce whose operator took 0.5 s, and then made no call. A message of 8 B for a posted receive in another context took 0.49 s.
Beside a scatter whose root copied its own block of 200 MB, one took 70 ms. Beside an allreduce, an allgather or an alltoall of 400 MB, the slowest took 6 to 9 ms.

**Found by.** A tester of the collectives.

**Cause.** The progress thread both matches messages and advances collectives, and it matches nothing during a step. Any other thread of the rank that is in the library still does.

The same held for many short steps: a thread took up to 256 due tasks before it looked at its own business, and one `test` was seen to take 87 ms.

**Fix.** The progress thread hands a task that may take long to a `StepThread`, which advances it just as a thread of the application would. Those are the collectives with the application's operator, or with a buffer of 16 MB.
The message of the case then takes 2 ms, beside an operator of 3 s. Cutting long copies into steps would have done nothing for an operator. The watchdog can't match in its place, as it must never wait for a page.
Any thread also stops taking further tasks after about 1 ms, and leaves them to the progress thread.

**Cost.** One more thread for an endpoint that makes such a collective, and two wake-ups for each of its steps. If the system refuses the thread, or two slow operators run at once, messages wait as before. A call of the application that finds such a step due still takes it.

**Test.** The case of this name, and `Tasks.ATestTakesOnlyAFewOfManyLongSteps`.

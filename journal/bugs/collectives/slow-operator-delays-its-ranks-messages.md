# A slow operator delays its rank's messages

**How it showed.** A rank started an allreduce whose operator took 0.5 s, and then made no call. A message of 8 B for a posted receive in another context took 0.49 s.
Beside a scatter whose root copied its own block of 200 MB, one took 70 ms. Beside an allreduce, an allgather or an alltoall of 400 MB, the slowest took 6 to 9 ms.

**Found by.** A tester of the collectives.

**Cause.** The progress thread both matches messages and advances collectives, and it matches nothing during a step. Any other thread of the rank that is in the library still does.

**Still open.** Long copies could be cut into steps with a look at the ring between them. An operator can't be interrupted, so it would need a thread of its own, and each step would then cost a further hand-over. Neither was tried.

**Test.** The case of this name, which is expected to fail.

# A flood of datagrams on a crowded host got the agent killed

**How it showed.** [A job of 250 machines](../launch/ctrl-z-kills-a-job-of-many-machines.md) on three or four cores ended with 137. Ranks had killed an agent that was running, inside `recvmmsg`.

**Found by.** CI, now and then, and the developer who traced that.

**Cause.** One visit to the socket read up to 4,096 datagrams, however long that took. With a sixtieth of a core, an agent read about as fast as they came, and single visits took up to 3.7 s.
Meanwhile it gave no pulse and served nobody, and afterwards it took the gap for a pause and challenged every machine.

**Fix.** A visit also ends after 100 ms. On three cores, agents were killed in three runs of three before, and in none of four after.

**Cost.** The clock is read once for each visit, and for each full batch of 32.

**Test.** The case, in which a slow `recvmmsg` stands in for the crowd.

# Computing ranks held back the news of a cut

**How it showed.** In a world of over 128 ranks, a rank that has lost anybody since its last MPI call passes on no news of a cut. Here one rank at each end of a cut fails in a short MPI_Bcast, and tells its few neighbours, which compute. The member on a third machine waits in that call for as long as they do. A barrier fails in time.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** The relay claimed its notices from any source, which fails while a loss is unacknowledged. And only MPI's calls took the events, so in a world of any size, an end that computed told nobody.

**Why the checks missed it.** The tests of large worlds used communicators that existed before the cut, and Orrery's own barrier, which the agents fail by themselves.

**Fix.** Each rank hears in a context of which it is the only member. The relay takes the events itself, tells of them, and keeps them for MPI's next call to acknowledge. Acknowledging them on the thread was dropped: a wildcard posted just then would miss the loss.
Small worlds first used Open MPI's thread too. Beside 3 MB of thread-local variables that had 5.8 KB of stack, so they have one of their own.

**Cost.** In a world of up to 128 ranks, each has one more thread, which wakes four times a second.

**Test.** The case of this name, also with `WAITERS=0`.

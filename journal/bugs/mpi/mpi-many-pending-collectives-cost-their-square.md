# Many pending collectives of MPI cost their square

**How it showed.** Over Orrery, the time of nonblocking collectives that are pending together grows as the square of their number. 20,000 MPI_Iallreduce of 8 B between two machines took 3.4 s, against 0.1 s with --mpi-transport open-mpi. With 150,000 the job seems to hang. The answers are right.

**Found by.** The independent test of MPI, by a model.

**Cause.** Each step of progress looked at every unfinished request, and Orrery's collectives end one at a time.

**Why the checks missed it.** They kept few collectives pending at once.

**Fix.** Over Orrery, a request sleeps on the message that its schedule waits for, whose end wakes it. Looking only at each communicator's oldest request was dropped, as it would not help the collectives that are made of messages.

| Pending between two machines | Seconds, in single runs on a crowded host | Memory of a rank |
|---|---|---|
| 20,000 | 0.7 | 130 MB |
| 150,000 | 4.6 to 6.2, against 3.9 in batches of 50 | 890 MB |
| 1,500,000 | 65 | 8.8 GB |

**Cost.** Two atomic exchanges and a lock for each wait of a schedule. Open MPI's own transports are polled as before.

**Test.** The case of this name.

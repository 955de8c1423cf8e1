# MPI crashed when threads made and freed communicators

**How it showed.** `threads_free_inter` of `peers.c` died once of SIGSEGV on a loaded host, and not again in about 80 runs. It also took 6 to 17 s, and sometimes ran out of time.

**Found by.** A review of the fixes for [Open MPI's own wrong answers](open-mpi-has-wrong-answers-of-its-own.md). With freed memory overwritten (`MALLOC_PERTURB_`), 3 of 50 runs between two machines crashed.

**Cause.** There were four faults, all in Open MPI.

| Fault | Cause | Fix |
|---|---|---|
| A crash in `MPI_Finalize`, in the TCP transport | `MPI_Intercomm_create` sets up the remote group's peers without a lock, so threads can do that twice. | Peers are set up as for a first message, which takes the lock. |
| A small message to oneself was cut short without an error again | The same step registers `ob1`'s callbacks again, over [Orrery's wrapper](mpi-own-transports-mishandle-messages.md). | The same. |
| A crash as a message arrives | `ob1` reads a communicator's queues after it has completed the receive that was the last to hold it. One thread suffices, with `MPI_Request_free`. | The wrapper holds the queues during the call. |
| Slow threads, on both transports | A thread that is woken in a wait spins until its waker has cleared a flag. On a shared core it has just preempted that one, and spins for its whole time slice. That was 43 to 55% of all samples. | It yields while the flag is set. |

The first guess for the crash was the third fault. That one is real, but all three backtraces of the threads' program showed the first.

**Cost.** A look-up of the communicator and a reference for each message that arrives on Open MPI's own transports, not measured. The yield is a gain. These are single runs of the program, on four cores of a busy host:

| Transport, machines | Before, s | With the yield, s |
|---|---|---|
| Open MPI's, 1 | 8.2 | 0.6 |
| Open MPI's, 2 | 8.6 | 0.7 |
| Orrery, 1 | 5.9 | 1.9, 1.9, 3.5, and once 26.5 |
| Orrery, 2 | 6.2 | 2.1 |

The run of 26.5 s was first put down to the host's load, but 2 of 10 more runs took over 15 s. Slow makings had communicator numbers near 190, where 12 is usual. Over Orrery, two threads that had each reserved
the other's number chased each other upwards. `MPI_Intercomm_create` and `MPI_Comm_create_group` now jump ahead at random, as [`MPI_Comm_idup` does](mpi-idup-mixes-with-other-collectives.md).
The next 24 runs took 1.6 to 4.8 s, and no slow making had a number above 37. No test times this.

**Test.** `truncation_after_inter` and `last_receive` in `mpi-own-transports-mishandle-messages`, which fail each time without the fix, and `threads_free_inter`. All of them now run with freed memory overwritten.

# Open MPI's own transports mishandle some messages

**How it showed.** Five faults were known on the default path, as under `mpirun`. The test for truncation found a sixth.

| Fault | Cause | Fix |
|---|---|---|
| A restarted `MPI_Bsend_init` sends old data | A large buffered send points its convertor at the attached buffer, and a restart only rewinds it. | The convertor is prepared again at each start. |
| A large message overruns a shorter buffer | The get and put protocols use the sender's length. | At the match, such a receive's convertor loses its flag "homogeneous". `ob1` then asks for fragments, and unpacks only what fits. |
| A small message to oneself is cut short without an error | If its receive is waiting, a payload in a second segment counts as one byte. | The segments are joined first. |
| A probe beside other threads gives another message's status | It reads the header after it has released the matching lock. | With `MPI_THREAD_MULTIPLE`, a lock for readers and writers keeps probes apart from the starts of receives. |
| `MPI_Comm_create_group` hangs beside a receive | It sends on the parent with the program's tag, so the receive takes its message. | It gets a negative tag. |
| Freeing an intercommunicator that is in use hangs | To drop one extra reference, `ompi_comm_free` frees whatever has that number until nothing has. | The wrapper drops exactly one. |

The last was taken for a race, since `threads_free_inter` had shown it. It needs no threads, only an intercommunicator with a lower number than its parent, and an unfinished request.

**Fix.** `src/mpi/hook` wraps the functions through [the global offset table](mpi-vector-with-a-stride-of-minus-one-goes-forwards.md), which Debian's `ob1` uses even for its own functions. Its headers aren't installed.
The wrappers need only the public first part of a request, and the place of the length in a header.

For truncation these were thought through, and not built.
- Switching off the get and put protocols needs only parameters, but adds a copy to every large message.
- Wrapping the calls of `pml` can't work, since a receive doesn't know the message's length when it is posted.
- Wrapping a transport's `get` would need the layout of `ob1`'s private structures, and would miss the puts of TCP.

**Cost.** One more call for each message that arrives, and a copy of a small message to oneself. An 8-byte ping-pong within a machine took 159, 453 and 404 ns each way with the wrappers, and 412, 395 and 406 ns without, in alternating runs on a busy host. The noise hides any cost.

**Test.** The case of this name. With `OMPI_MCA_hook=^orrery`, its first three programs give wrong results and the next two don't end. MPICH's `mt_probe_isendrecv` and `mt_iprobe_sendrecv`, which had shown the probe's fault, were not run again.

# MPI's collectives: which are Orrery's own

**The problem.** Open MPI 4.1.4's collectives [go wrong with many correct arguments](bugs/mpi/mpi-collectives-mishandle-datatypes.md), on either transport. The cure must not slow ordinary calls.
The members must also agree on an algorithm without a message, although each knows only its own datatypes and counts. So "use ours if the type is unusual" can't work: one member would choose it, and another not.

What every member does know is the call, the communicator, whether the call is in place, whether the operator is predefined, and the length in bytes of each block that it shares with a peer.

| Option | Verdict |
|---|---|
| Open MPI's parameters | [Tried before](bugs/mpi/open-mpi-has-wrong-answers-of-its-own.md). No choice cures these. |
| Own algorithms for everything | It would give up the tuned trees and rings of the blocking calls, or repeat them. Argued, not built. |
| Agree first on whether anybody has an unusual type | That is an allreduce before every call. Argued, not built. |
| Redirect Open MPI's local copy in memory | It cures one cause of six. Not built. |
| Pack every buffer that has gaps | It is right, but adds a copy of the whole buffer to ordinary transposes. Kept only where Open MPI's choice of algorithm needs it. |
| **Own schedules where Open MPI's algorithm is plain anyway, and local adapters before the tuned ones** | Chosen. |

**Schedules.** An algorithm adds steps to a list: send, receive, copy, reduce, wait. One executor runs the list for a blocking call, from the progress loop for a nonblocking one, and again for each start of a persistent one.
Open MPI's nonblocking exchanges, its `v` and `w` forms and its calls among neighbours already send each block straight to its receiver, so taking those over changes no message pattern.

**Adapters.** The blocking broadcast, gather, scatter, allgathers and all-to-alls of one group stay with Open MPI. A rank changes only how it describes its bytes, so the others needn't know.
For the faulty local copy it passes a duplicate of the type without the flag that selects the faulty packer, which copies nothing. The first guess had been that the general unpacker was at fault, which would have hurt messages too. Printing each step showed the packer's count of parts drop to zero.

**Reductions** are ours if the operator is the program's, since only such an operator takes a derived type. Choosing by the type's bounds would have left more calls with Open MPI, but would hang where the members' layouts differ.

**Tags.** Messages that are posted when the call starts share one tag, as the order of the calls matches them. So a member that Open MPI lets return early can't fall out of step. Later messages need a tag of their own.
Those come from a counter of Orrery's, since `MPI_Comm_idup` draws on Open MPI's from the progress loop, at moments that differ between the members. A reduction between groups counts for each root, as the root's fellows may skip it.

# Nothing grows with the square of the job

## The problem

[The detector](detecting-failures.md) keeps a machine's cost at the logarithm of the job, but only for ranks, and only until they have talked. Three things undid that. They were found by reading.

| | Why |
|---|---|
| Over MPI, every machine linked to every other in `MPI_Init` | MPI's endpoints are no ranks, and only a link told of such an endpoint's death. A wildcard for MPI's notices waited for all of them. |
| After a loss, every MPI rank told every other | A cut is seen only at its ends, and no rank can tell a cut from a loss that all have seen. That is 16 million messages among 4,000 ranks. |
| A link kept its lease for good | So one exchange of all with all, or one death on each machine, left 499 leases at each of 500. |

The options below were argued, and only the chosen ones were built.

## Links

| Option | |
|---|---|
| MPI takes the rank's slot | The smallest change. But a program may call `Job::join` beside MPI, and windows, teams and the provider have further endpoints too. |
| MPI watches a few ranks and floods their deaths | The program's own `MPI_ANY_SOURCE`, and any collective on a group of addresses, would still open every link. |
| **The agents' news covers further endpoints** | Chosen. Failures, warnings and departures are announced as for ranks. |

It covers eight slots for each rank, since a server may go through 65,535 and each flood repeats the departures. Jobs of up to 64 machines keep their links, which are cheap there, and
which [tell of a leave more surely](bugs/links/leaver-reported-lost-behind-an-earlier-cut.md).

## Telling of a cut

| Option | |
|---|---|
| Flood "A has lost X", and drop it at a rank that has lost X too | A machine's neighbours lose it half a second before the others, so some 150 such facts would cross the whole job. |
| Have the agent say whether everybody has the loss, from the gossip tables | A partition of 3.8 s looks that way from both sides, and yet some machines ride it out. Their ranks would hang. |
| **Revoke the communicator, along a binomial graph** | Chosen. There is one fact for each communicator, however many ranks have seen the loss. |

Ranks that compute must pass it on too. The first version had a thread for that, and 4,000 ranks then ran out of the kernel's 32,768 process ids. It now runs on a timer of Open MPI's own progress thread, which is otherwise idle.
A notice says nothing of groups that have yet to be made, so [those are asked about](bugs/mpi/mpi-create-group-in-a-large-world-waits-for-a-cut.md). Worlds of up to 128 ranks keep the direct way.

## Leases

| Option | |
|---|---|
| Close an idle link | It would free a descriptor. But both ends must agree that nothing is in flight, the next post pays a handshake, and the news would have to tell of all that the stream does. |
| **Keep the connection, and let the lease lapse** | Chosen. The machine is then watched as one without a link is. All of it happens in the tick, so a message's path is unchanged. |

A wildcard must fail within 5 s of a cut between two machines that have talked, so one that waits keeps every lease. That is why MPI keeps none posted in a large world.

An agent that finds a linked machine silent used to trust that the other end had a lease of its own. It no longer can, and asking a third machine to tell every such end had [fed the storm](surviving-a-mass-failure.md).
So a pong says whether its sender's lease may lapse, and only those ends are told.

Random seeds seldom leave a link of a large job idle for 6 s and then use it. So 8,000 seeds of 11 machines also ran with both rules on at every size and a lapse after 0.4 s. Their one failure was [not of this change](bugs/memory/resting-transfer-outlasts-its-senders-leave.md).

**At first every idle link's lease lapsed, and that broke the contract.** Promise 4 times a wildcard from the later of the cut and the first post between the two, so one that is posted 4 s into a cut has
1 s left. A lease that starts only then takes 4 s. The simulation's check had been changed to allow that, and is now as it was. No design can avoid the cost, since only a datagram between the two shows their cut.
So a machine keeps its lease on each one that it has posted to, and only links that news has opened lapse. In the simulation, one that has posted to all 69 others sends 146 datagrams a second at rest, against 56.

## What is left

[docs/scale.md](../docs/scale.md#what-still-grows-with-the-job) lists that.

# Thirteen suspected losses and wrong answers

Models that tested and read 1eade504 left these leads, none with a case. Another model later held each against the journal, the cases and the code of b2784a07. It ran nothing.

| The lead | What became of it |
|---|---|
| Under AddressSanitizer, a load with two threads twice lost buffer-only sends to a stopped rank, before a leave that succeeded. | **Never settled.** The one way that was staged [is fixed](bugs/leaving/leave-hides-a-loss-that-another-thread-flushed.md). The two records don't show whether they went that way, and no later run of that load is recorded. |
| A receive succeeds without its message if its sender is forgotten during a stuck copy. | Fixed in 2b8d7ff5, and shown only by `Stalls.AReceiveFailsIfItsSenderIsLostAndForgottenDuringItsCopy`. A new record of a peer had no cause for the error, and now has one. |
| A send through a pair ring succeeds for a lost peer, while the news waits in the agent's backlog. | Never reproduced. Since 2b8d7ff5, `Session::try_ring` leaves the send to the agent while reports wait. No test aims at that. |
| A short buffer that has gone bad uses up a long message. | [Reproduced and fixed](bugs/memory/short-bad-buffer-destroys-a-long-message.md). |
| Timed claims, cancels, plain probes and `MPI_Improbe` deny a message that is there. | Reproduced and fixed, [behind a copy](bugs/matching/timed-probe-misses-a-message-that-has-arrived.md), [at the cap](bugs/matching/claim-at-the-cap-denies-a-probed-message.md) and [in MPI](bugs/mpi/mpi-iprobe-at-the-cap-denies-a-probed-message.md). |
| A direct connection's checksum passes another connection's record. | [Reproduced and fixed](bugs/links/direct-connection-takes-another-connections-record.md). |
| Floating-point modes: members that differ get different bits, the windows' thread keeps its maker's, and an exception leaves a starter's in force. | The [first](bugs/collectives/allreduce-differs-among-members-with-unequal-modes.md) and [second](bugs/mpi/mpi-accumulate-rounds-as-at-the-first-window.md) were reproduced and fixed. The third can't happen now, as the destructor of `FloatModes::Use` restores them. |
| The maximum of `MPI_CHARACTER` differs from `MPI_Reduce_local`'s. | [Reproduced and fixed](bugs/mpi/mpi-maximum-of-characters-differs-by-call.md). |
| After a healed cut, a lost rank's puts and gets work until it reads its target's farewell. | **Never settled,** and the code seems to have it. See below. |
| `MPI_Cart_map` and `MPI_Graph_map` place ranks outside the topology. | Reproduced and fixed, [over Orrery](bugs/mpi/mpi-cart-map-places-ranks-outside-the-grid.md) and [on Open MPI's transports](bugs/mpi/mpi-own-transports-map-ranks-outside-the-grid.md). |
| `fi_inject` to a peer that has closed returns 0. | [Reproduced and fixed](bugs/provider/provider-injections-vanish-at-a-peer-that-has-closed.md), but for those before the news. |
| A save is checked against its owner's budget and not its holders', and the default ignores the limits of the allocator and the control group. | [Reproduced and fixed](bugs/team/small-spare-ends-a-team-that-has-another.md). |
| A failed replacement of an agent stops a team, and a second team's failure gives the status 0. | Reproduced and fixed: [the first](bugs/team/failed-replacement-of-an-agent-stops-a-team.md), [the second](bugs/team/second-teams-failure-gives-status-0.md). |

## A lost rank's put after a healed cut

A peer that is back can access regions before its return is acknowledged. A window [changes its key](bugs/mpi/mpi-rank-is-lost-to-messages-but-not-to-windows.md) only when it takes over a loss that its own endpoint has not seen, in `Service::adopt`.
After that endpoint's own verdict, in `Service::lose`, the key stays.

That does no harm if both machines have lost each other, as the origin then refuses the access itself. If only the target's has, the agent would store a contiguous put that comes before the origin has read the farewell.
That probably takes a window of over 64 members, whose machines need not have a link, and a cut between just those two. Stops did not show it, and neither did five runs with that cut on 66 machines.
In the four of those that were read, the origin lost the target too, so the suspicion stands.

# Three leads about news of peers

Each was read from the code, and then staged.

## A send fails with `peer_left` before that peer's stuck store lands

It does so only while the peer has not left. An endpoint that has stopped receiving refuses messages with that error, which is also the state of a leaver during its flush.
Its writes have not failed then, and it may post more: the provider's `fi_close` delivers its last ones that way. So no order between the refusal and its writes could be kept, and the contract has none.
The write succeeds, and a receive from that peer goes on waiting.

Once its agent has taken the leave, the news is ahead of any refusal in the stream, and the error [waits for the store](bugs/memory/stuck-write-lands-after-news-of-its-writers-end.md).
The simulation used to excuse every such send, and every failure to resolve an address. It now counts a send that was posted after the leave, and the refusal of the writer's own address.

**Test.** `UnnoticedStuckStore` has all three, and `StuckStoreChecks` shows that the check can fail.

## A machine that rejoins has no obituaries

A rank leaves, its successor dies behind a cut, and the machine is lost for good and rejoins. The peers beyond the cut get `restarted` with the cause `peer_left`, and never a loss.
That is [the restart that a cut hides](bugs/links/cut-hides-a-leavers-successor.md), where the cut never heals: they get the same bytes if the leaver ended well, and promise 1 then forbids a loss.
Only the lost machine had the ledger. Nothing is skipped, since no send of the dead successor to those peers has succeeded, and the leaver's messages stay receivable.

If the cut was between two machines only, a third may have heard of the death. It doesn't pass that on, with or without a rejoin, as each machine takes a rank's state from that rank's agent alone. That part belongs to the open bug.

**Test.** `Rejoin.FollowsALeaveWithoutALossWhetherOrNotASuccessorHasDiedUnheard`.

## The hub dies between the order to stop and the verdict

The order carries the status of the first failure that the hub knows of, and a launcher that has it keeps that when its link ends. So all that got the order agree.
One that didn't get it ends with its own failure, or says that machine 0 is gone, which is true. None gives 0.

**Test.** `RealMachines.TheOrderToStopGivesTheStatusIfTheHubDiesBeforeItsVerdict`, under `stop` and `restart`.

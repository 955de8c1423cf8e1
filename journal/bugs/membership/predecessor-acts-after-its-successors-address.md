# A predecessor acted after its successor's address

**How it showed.** A rank was killed and restarted under the same agent, in a short cut. A peer made a group of the successor's address, and lost nobody.
A receive that named that member gave the dead rank's message, and the dead rank's write and atomic landed afterwards.

**Found by.** A tester of [the fix for a machine's later start](store-lands-after-an-address-has-told-of-its-origins-end.md).

**Cause.** Only the address of a later start of a machine made an endpoint lose a known peer. A later generation under the same agent was ignored.

**Fix.** That loses the peer too. Until the stream has told of the successor, no return is reported, and the predecessor's accesses get `bad_key`.
If the stream says that the predecessor has left, its messages stay receivable.

Accesses that already wait at a target that is held up are refused too.

The cause must be true, and a predecessor may have left while this machine was cut off or paused. A first attempt always said `peer_died`, which was false in 6 of 8,000 seeds with `--leavers`
(62003467, 62004290, 62004354, 62004744, 62006020 and 62007325). Where its clock has stood still, an agent can't know of the silence by itself. So an address now tells of the last leave that was finished in its slot.
A leave ends only once each linked machine has heard of it or been given up. If that leave is news here, the cause is `peer_unreachable`, and otherwise `peer_died`.

**Cost.** Two bytes of an address, which were always zero, have a meaning. An address that is damaged so as to name a later generation of a live peer costs the endpoint that gave it that peer.

**What remains.** The loss comes only with the stream if that has yet to speak of the predecessor. So it does for a leaver whose agent had yet to hear of this machine's endpoints, since no leave would have waited for them.
Seeds 64012149 and 64015685 with `--leavers` showed that.

**Test.** The case of this name, `Resolver.ALeaverThatWasMissedIsUnreachableAtItsSuccessorsAddress` and `FarAccesses.NoneLandsAfterTheAddressOfItsOriginsSuccessor`.

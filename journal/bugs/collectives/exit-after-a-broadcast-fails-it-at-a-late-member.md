# An exit after a short broadcast fails it at a member that enters late

**How it showed.** On two machines, a broadcast of 4 B succeeded at its root, which exited without `leave`. The other member entered a second later, and got `group_broken`. [An earlier sweep](exit-after-an-alltoall-fails-it.md) had seen the same.

**Found by.** A model that staged the documented limits which had no test.

**Cause.** The root does not wait for its members. Its exit counts as a crash, so its message is set aside, and the group is broken before the member enters.

**Fix.** None was written. The contract has a collective fail once a member is lost, so the member can't succeed. The root would have to wait until all have entered, which costs a round trip in every short broadcast, and hangs a program that relies on the root's going ahead.

**Test.** The case of this name, which is marked as open. It holds if the root leaves.

# Machines that have moved never meet without multicast

**How it showed.** In a scripted simulation, two machines rejoined at new addresses with a third's table, and the third died at once. A minute after a cut between the two had healed, the first still knew only the other's predecessor.

**Found by.** A model that staged the documented limits which had no test.

**Cause.** Each has only the other's old address, and no live agent knows a new one.

**Fix.** None was written. Neither machine has an address at which anybody answers, so it takes something beyond the job's agents, such as a meeting place that outlives them. A broadcast would help only within one subnet.

**Test.** The case of this name, which is marked as open. It holds if the network carries multicast.

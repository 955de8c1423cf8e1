# A group that was made again forgot a broadcast's checks

**How it showed.** One of three members skipped a short broadcast. The other two dropped the group, made it again and started an allreduce. In each of 20 rounds that succeeded at one member, with the values of the third's first collective.

**Found by.** The developer of the collectives, and staged by a tester.

**Cause.** Nobody waits for the receives that check a short broadcast. The group's next collective looks at them, but they lay in its queue, which went with its last handle.

**Fix.** The endpoint keeps such a queue, without its scratch, until those receives have ended and shown no disagreement. Each later drop of a group looks at up to three kept queues, and a leave frees the rest.
Waiting for the receives in the drop was not tried, as a drop must not depend on other members.

**Cost.** A drop allocates one node of a list, and a queue that has seen a disagreement stays until the leave. If there is no memory for the node, the checks are forgotten.

**Test.** The case of this name.

# Two checks of the simulation that accused wrongly

**Seed 107554** said that a rank was never told of a peer's return. The trial's last receives were the first contact with a machine of another job, whose agent had been replaced 18 s earlier.
The loss was reported then, and the check came 2.5 ms later, on a link with 5 ms of latency. A loss that is less than a second old now gets one more second. Every other is judged at the same moment as before.

**Seed 27031721** called a `peer_stopped` false. The rank had been paused with its machine for 3.6 s before it reached a replacement agent, and the machine then lost its power. The check allows for such a
rank, but looked for it under the machine's latest agent, which the reporting zombie had never met. It now looks under the agent that the reporter deals with.

Both rules have since been [made stricter](restoring-the-simulations-checks.md), and the further second is gone.

# The tail on real machines

Even cores, the replacement of slow machines and a team's cheap generations had only run on one host. These questions were written down before any machine was borrowed.

| Question | Why one host can't answer it | Smallest cluster |
|---|---|---|
| With a rank on every core, does Orrery add at most half of what Open MPI adds to a step without traffic? What do even cores gain? | A host has no card whose interrupts take one core, and too few cores. | 32 machines of 8 cores |
| Does a team with a tenth as spares find the slow machines, pause for at most 1 s, and take its step to two thirds? Does it resume within 2 s of an error? | Which machines are slow, and for how long, can't be staged, and tails grow with the number of machines. | 500 machines of 2 cores |
| Do reads that go to any rank lose a live machine, and does their step take at most 1.5 times as long? | The first packet to a new peer is slow only on a network of that size. | The same |

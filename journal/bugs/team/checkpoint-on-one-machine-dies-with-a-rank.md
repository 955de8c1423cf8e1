# A checkpoint on one machine died with one rank

**How it showed.** A team of four ranks on one machine has the default plan of three copies. It silently keeps one, and confirms its checkpoints all the same. When one rank is killed, the three others and their machine are sound and have the quorum, yet the checkpoint is lost, which they say after their patience. A team that has shrunk to one machine is in the same state. On two machines, it takes one rank of each.

**Found by.** The independent test of teams, by a model.

**Cause.** `place_copies` gave a shard at most one copy on each machine, and settled for that in silence.

**Why the checks missed it.** The placement's test asserted that very number. The simulation never has fewer than two machines, and its checker excused a loss by the number of holders that the view itself had chosen.

**Fix.** The missing copies go into the least loaded other processes. Each confirmation asserts that its slot has as many copies, on as many machines, as the members allow, unless a cut excuses it. The simulation checks the same for all slots, with racks. Refusing such a plan was the other option, and would have broken every trial run on a laptop.

**Cost.** On fewer machines than `copies`, checkpoints now take the memory and the copying that the documents always gave, so a tight `checkpoint_bytes` may have to grow. The time was not measured.

**Test.** The case of this name, `Placement.SpreadsEachShardOverAsManyMachinesAndRacksAsItCan`, and the simulation.

# Checkpoint on one machine dies with a rank

**How it showed.** A team of four ranks on one machine has the default plan of three copies. It silently keeps one, and confirms its checkpoints all the same. When one rank is killed, the three others and their machine are sound and have the quorum, yet the checkpoint is lost, which they say after their patience. A team that has shrunk to one machine is in the same state. On two machines, it takes one rank of each.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/team/protocol/placement.cpp, keepers_of, stops at the number of machines. Neither Team::join nor the launcher says so.

**Fix.** None has been tried. The finder's idea: Put the missing copies into other processes of the machines that there are. Or refuse the plan, and state the limit in the contract.

**Test.** The case of this name, which is marked as open.

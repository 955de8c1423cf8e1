# One dead lane hung a block

**How it showed.** One lane between two machines lost all its packets, as when a firewall forgets a connection. A block with a slice on it hung, with no error, for as long as other large transfers flowed.

**Found by.** The audit of 99c9612.

**Cause.** The receiver kept one clock for all the lanes from a machine, and any slice that landed reset it.

**Fix.** The sender times each lane that has bytes to deliver, by what `TCP_INFO` says of it. One that has delivered nothing for a second and four round trips is replaced, with its control connection. Time in which the receiver has no room, and says so, doesn't count.

**Cost.** One system call in each tick for each busy lane. The other lanes are replaced with the dead one, and their unfinished slices are fetched again.

**Test.** The case, and `ConnectionProgress.ADeadLaneIsReplacedThoughTheOthersGoOn`.

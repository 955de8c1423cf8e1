# A mass failure had not been tried under the usual cap on socket buffers

**How it showed.** It didn't. An agent asks for 4 MB for its heartbeats, the hosts of all earlier runs granted that, and most kernels grant 208 KB.

**Found by.** A model that compared those hosts with ordinary clusters.

**What was tried.** Half of 100 machines on four busy cores were frozen for 8 s, with each request capped at 212,992 bytes. In one run there was no false loss, and all survivors knew after 4.38 s. One run without the cap took 4.44 s. Larger jobs have not been tried with real sockets.

**Fix.** None was needed. `orrery doctor` now says what an agent's socket holds.

**Test.** The case. The simulation's receive queue has always held only 256 datagrams.

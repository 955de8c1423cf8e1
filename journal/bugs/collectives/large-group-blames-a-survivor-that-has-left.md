# A large group blamed a survivor that has left

**How it showed.** In a gather of 129 members on three machines, only rank 50's block was still under way, on a slow link. A cut parted it from the third machine, so it failed, and left. The root, which was stopped for half a second just then, was told only that rank 50 had left.

**Found by.** A model that staged the documented limits which had no test.

**Cause.** In a group of over 128, `Topology::neighbours` leaves the root out of rank 50's farewells. Those who get them have finished the gather, and pass nothing on. A leaver has [last words](collective-blames-a-leaver-whose-farewell-is-slow.md) only for farewells that it cancels.

**What did not show it.** In one run without the stop, the root asked rank 50's agent before the leave, and got the right name. When rank 50 entered late, no member finished without it.

**Fix.** A leaver has last words for the latest 256 contexts in which it has bidden farewell, finished or not.

**Cost.** The agent keeps 16 B for each of those. A leave after a failure sends 24 B for each to every linked machine, and rosters repeat them.

**Test.** The case of this name.

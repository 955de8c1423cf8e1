# One stopped rank overdraws the budget

**How it showed.** The job of docs/recovery.md, three machines of two ranks and a spare machine, uses two thirds of its budget for checkpoints. One rank is stopped for 8 s. A spare takes its place, and neither the team's size nor any state changes. Yet every save now fails with `try_again`, and the team ends with `no_progress`, and loses all its work.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/team/protocol/placement.cpp, place_copies, gives each machine the copies of two others, however few processes it has left. The stopped rank's neighbour so gets five slots' shards instead of three, while others get two. Driver::check_budget then refuses the saves of all five.

**Fix.** None has been tried. The finder's idea: Place by process as well as by machine, so that none holds more than `copies` slots while another could take them. Here it would do to move both slots to the spare machine. A killed rank has the same effect until it is admitted again, which costs the steps up to the failed save.

**Test.** The case of this name, which is marked as open.

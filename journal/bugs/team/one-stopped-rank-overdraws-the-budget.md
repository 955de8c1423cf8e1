# One stopped rank overdrew the budget

**How it showed.** The job of docs/recovery.md, three machines of two ranks and a spare machine, uses two thirds of its budget for checkpoints. One rank is stopped for 8 s. A spare takes its place, and neither the team's size nor any state changes. Yet every save now fails with `try_again`, and the team ends with `no_progress`, and loses all its work.

**Found by.** The independent test of teams, by a model.

**Cause.** Copysets are made of machines. Each took the copies of the others in its set, however few processes it had left, so one process got five slots instead of three.

**Why the checks missed it.** No test looked at the load of a process, and the only test of a budget had no fault.

**Fix.** `Balancer` moves copies along augmenting paths until no process holds more than `copies` slots, and never narrows a slot's spread. Where that can't be had, it makes the greatest load as small as possible. Moving whole machines' slots would have cured this case, but survivors are promised their ranks. Single moves to a process with room get stuck when that one shares a machine with another holder. Both were argued and not built.

One conflict remains: each of exactly `copies` machines, or racks, needs a copy of every shard. The spread wins there, as the contract promises it, and a budget that is too small for that gives its clear error.

**Cost.** Among machines of different sizes, copysets may overlap, which makes a loss beyond the promise a little likelier. The leader's time to plan was not measured.

**Test.** The case of this name, and `Placement.LoadsNoProcessMoreThanTheSpreadForces`, which compares 3,000 layouts with the exact bound.

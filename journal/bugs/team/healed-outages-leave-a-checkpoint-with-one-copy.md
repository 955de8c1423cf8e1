# Healed outages left a checkpoint with one copy

**How it showed.** A whole job is frozen a few times for 5 s, with no checkpoint between. Afterwards all machines are sound and connected, but each distrusts every other, so the team shrinks to one machine. It confirms new checkpoints with one copy instead of three, and the idle machines drop theirs. When one process is then killed, the confirmed checkpoint is lost, though the others have the quorum. It stays so exposed until a checkpoint after the hold. A switch that fails again and again does the same. That took five outages, as a machine was late for each generation between them.

**Found by.** The independent test of teams, by a model.

**Cause.** Outages with no checkpoint between them look just like a path that drops large packets, so every path was avoided. The planner tried such a path only if there was no view at all without it, and compared views by their slots alone.

**Why the checks missed it.** The simulation had no runs of outages, and asked for the full number of copies only after a time that it took from the view under test.

**Fix.** Four changes.

- A path that is avoided is probed with 20 KB each way, while copies depend on it. No copy is given up for a path that passes.
- Views are compared by the spread of their copies first.
- A leader asks again for 1.5 s before it settles for too few. Just after an outage, promises still tell of cuts that have healed. In this case the full view came after 0.87 s each time, which a first limit of two further ballots only just covered.
- A view that lacks copies, and hears that it could have them, hands its next checkpoint to its successor unconfirmed.

The finder's idea was to try every distrusted path if copies are short. By argument, three machines with one path that really drops large packets would then stand still for a whole patience. Letting idle members keep their shards doesn't help, since only a participant knows whether a later step has been confirmed.

**Cost.** A recovery that ends short of copies because of a lasting cut takes about 1.75 s longer, by the timers. A path that passes probes and yet breaks every generation is tried twenty times, if copies depend on it, before the team does without it. The protocol has a new message, `Probe`.

**Test.** The case of this name, `Planner.GivesUpNoCopyToAvoidAPathThatPassesProbes`, `Planner.PrefersCopiesToSlots` and `TeamSimulation.Recurring`.

# A trace loses steps when spares replace all working ranks

**How it showed.** A team's one working rank is killed in step 7, and a spare goes on to step 20. Step 15 takes 900 ms, but the trace has 6 steps of about 20 ms, and leaves the later ones out.

**Found by.** The independent test of teams and the operator's tools, by a model.

**Cause.** [`find_series`](trace-of-a-team-loses-its-slowest-step.md) parted the marks into generations only if some process had marked at two endpoints. Here none has.

**Fix.** It also parts them if a team has recovered, and [more endpoints have marked than its last generation has ranks](trace-splits-one-generation-after-an-early-loss.md). The trace has the receives by which a team tells of both. Parting them always would tear apart the steps of ranks that never wait for each other.

**Cost.** None.

**Test.** The case of this name.

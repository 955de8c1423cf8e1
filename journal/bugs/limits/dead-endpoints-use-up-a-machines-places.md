# Dead endpoints use up a machine's places

**How it showed.** After 65,535 endpoints of a machine have died, no further one can be opened there, though none is open.

**Found by.** The audit of the known limits, by a model.

**Cause.** A place's next tenure tells every machine that the last tenant has left, which for a dead one would hide a loss.

**Fix.** None. Using such a place again [was built, and lost a confirmed message](long-job-grows.md). Each tenure would have to say how its predecessor ended.

**Test.** The case of this name, which is marked as open. It gives a simulated agent the ledger of so many deaths.

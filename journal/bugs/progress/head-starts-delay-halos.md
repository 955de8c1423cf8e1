# Head starts delayed halos

**How it showed.** On a link of 40 Mbit/s, two machines had each posted a block for which no receive waited. Halos to that machine then took up to 105 ms, with a bound of 50.
Under load, tests of registration also failed now and then: a busy host made loopback look slow, and a message that had had a head start counted as pipelined.

**Found by.** The audit of 99c9612.

**Cause.** [Head starts](../../a-head-start-for-late-receives.md) kept up to eight pieces of 64 KB under way in the control streams, however slow the link was. No receive waited for those bytes, so the bound made no allowance for them.

**Fix.** Head starts are removed. Nothing of a large message moves before its match.

**Cost.** On a link under 5 Gbit/s, a late receive waits for the whole of its message, and not for all but 8 MB. Their own page puts that at 0.006 of a step at Larkspur's size, and more with small blocks.
On the wire, a fetch with `transfers` of 0 no longer has a meaning of its own.

**Test.** `tests/cases/head-starts-delay-halos`, and `LateReceives.NothingMovesBeforeThemAndAllIsPulled`.

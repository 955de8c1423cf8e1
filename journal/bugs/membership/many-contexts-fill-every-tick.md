# Many contexts filled every tick

**How it showed.** A rank had a receive waiting in each of 100,000 contexts. In the simulation, each tick of its agent then took about as long as the time between two ticks, with no traffic at all.

**Found by.** The developer, while fixing [a wide cut](../links/wide-cut-freezes-a-busy-agent.md).

**Cause.** With more than 64 contexts, every tick looked at all of them, to forget those that were idle.

**Fix.** A tick looks at the next 1,024, and at two more for each that has been added since the last.

**Cost.** After a burst, the memory of idle contexts comes back at 20,000 a second, and not at once.

**Test.** `ManyContexts.ThoseThatAreIdleAreForgottenAFewAtATime`. The contexts are [the rank's](../../matching-in-the-rank.md) now, so no tick looks at them.

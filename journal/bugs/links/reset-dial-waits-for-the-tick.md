# A dial that was reset waited for the tick

**How it showed.** When a connection was reset, and then the dial that was to replace it, a transfer took up to 50 ms longer. That is all that promise 5 has to spare.

**Found by.** The audit of 99c9612, which saw that the simulation excused any transfer within 100 ms of a reset.

**Cause.** Only the tick repeated a dial that had failed, so that a refusal could not make the agent spin.

**Fix.** The first three such dials of a new link, or after a connection that was up, are repeated at once. The simulation now times every transfer that meets a reset, and adds only the three round trips of a first contact for each.
In 12,000 seeds, the slowest transfer took 0.98 of that bound before, and 0.79 after.

**Cost.** A machine whose agent has died is dialled three more times by each machine that had a link to it.

**Test.** `Links.ADialThatIsResetIsRepeatedAtOnce` and `Checks.AResetEarnsOnlyTheRoundTripsOfAFirstContact`.

# An order to stop missed a machine in a short cut

**How it showed.** Under `restart`, a rank used up its restarts while another machine was cut off for 9 s. That machine never heard of it, and ran on alone.

**Found by.** A tester of the operator's tools.

**Cause.** The agents passed the order on only until a neighbour was lost, after 3.5 s. The hub [stayed for 3.5 s more](short-cut-at-the-end-fails-a-finished-machine.md).

**Fix.** The hub stays for as long as the link may be silent. The agents may be all that is left, so they offer the order to a lost neighbour until it has been silent for 15 s, and their launchers give them that time. If it is the agent that has used up its restarts, one more carries the order even where there is a hub, which reaches no machine that has rejoined.

**Cost.** A launcher that stops under `continue` or `restart` exits up to 15 s after a neighbour fell silent, and 20 s after the order at the latest. Its ranks end as early as before.

**Test.** `tests/cases/order-to-stop-misses-a-machine-in-a-short-cut` and `Ending.AnOrderToStopWaitsOutAShortCutButNotACrash`.

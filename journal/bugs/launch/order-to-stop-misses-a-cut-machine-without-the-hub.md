# An order to stop missed a machine in a short cut, where there was no hub

**How it showed.** Machine 0 had died. A rank used up its restarts while another machine was cut off for 8 s, and that one ran on alone.

**Found by.** The developer, while fixing [the same with a hub](order-to-stop-misses-a-machine-in-a-short-cut.md).

**Cause.** The agents passed the order on only until a neighbour was lost, after 3.5 s.

**Fix.** They offer it until the neighbour has been silent for 15 s.

**Cost.** That of the other fix.

**Test.** `tests/cases/order-to-stop-misses-a-cut-machine-without-the-hub`.

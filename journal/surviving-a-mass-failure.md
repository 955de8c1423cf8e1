# Surviving a mass failure

## The problem

When a quarter or a half of a large job froze at once, the survivors drowned in their own datagrams and lost each other ([the bug](bugs/membership/mass-failure-starts-a-storm.md)).
[The detector](detecting-failures.md) has every machine look at every suspect for itself. That is about 20 pings for each pair of a survivor and a suspect, and the floods on top. An agent that can't keep up becomes
a suspect too, so the load feeds itself. [An earlier damping](false-losses-on-a-busy-host.md) had left that possible.

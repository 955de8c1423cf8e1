# Notices flooded on after a heal

**How it showed.** A tenth of 100 machines were cut off for 6 s, on a network that repeats 5% of its datagrams some seconds later. Every machine then sent 17 times its usual datagrams for about a minute.

**Found by.** The audit of 99c9612.

**Cause.** A `look` counted as a copy only if it arrived within 800 ms of the last that was passed on. A later copy started a whole new flood, whose datagrams were copied in turn.

**Fix.** The 800 ms are counted to when the beat was sent, which its `job_age` says. Ignoring all old beats would have been simpler, but would lose news that has only been delayed.

**Cost.** Where datagrams take over 0.3 s, every other repeat of a piece of news may be taken for a copy.

**Test.** The case, which is scripted in the simulated world.

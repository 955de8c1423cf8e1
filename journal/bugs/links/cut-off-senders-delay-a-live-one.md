# Senders that were cut off delayed a live one

**How it showed.** Fifty machines announced blocks to one rank and were cut off. A message of 300 KB from a live machine then took 98 ms, with a bound of 60.

**Found by.** The audit of 99c9612.

**Cause.** Each silent source took its turn at the port's window, and held its part for 25 ms and four round trips.

**Fix.** A source that has to wait, and has not been heard lately, is asked for 1 KB outside the window. If that lands on time, then what was asked for earlier and has not come is not in this port's queue.
Sources whose slices land may use that part of the window. Letting every waiting source have a whole slice would have been simpler, but 500 live ones would then make a queue of 16 MB.

**Cost.** One more slice for each source that has to wait. The sending port has the same rule but can't cut a probe from a slice, so it has [a probe of its own](cut-off-receivers-delay-a-live-one.md).

**Test.** `tests/cases/cut-off-senders-delay-a-live-one`, and `Fairness.LiveSendersPassThoseThatAreCutOff`.

# After a burst, the provider takes injected writes for a peer that has closed

**How it showed.** After an earlier burst of 1,000, fi_inject_write to a peer that has closed returns 0 a hundred times in two seconds. Without the burst, the third is refused. The queue does get an error entry, so only a program that doesn't read it is misled.

**Found by.** The independent test of the last fixes to the provider, by a model.

**Cause.** `Endpoint::track` collects finished requests only when no place is vacant, and the burst has left many. `Peers::check_injections` sees only sends.

**Fix.** Each injected write or atomic first collects the finished requests. One write is now accepted, and the rest are refused.

**Cost.** A look for finished requests before each such injection. The time was not measured.

**Test.** The case of this name.

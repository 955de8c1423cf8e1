# The fault checker blamed Orrery when cores stalled in turn

**How it showed.** `make check-faults` reported a few late transfers on a host whose hypervisor took several cores away, one after another.

**Found by.** CI, and 304 runs of 39119017, of which three failed so.

**Cause.** The checker subtracted the stalls of one core, and a transfer may wait for several.

**Fix.** It [subtracts the stalls that held the transfer's own threads](../../subtracting-the-hosts-stalls.md), if that is more.

**Cost.** Three tracepoints are on while the injector runs.

**Test.** `Progress`, `Holds` and `SchedulerTrace` in `tests/faults`. The case of this name shows that a late transfer is still caught, with and without stalls.

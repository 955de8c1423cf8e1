# The doctor warned of load on other cores

**How it showed.** Under `taskset` on idle cores of a busy host, `orrery doctor` and `make demo` warned that other work would spoil the job. It was found by trying Orrery as a new user would.

**Cause.** The doctor read the load average, and the demo the number of running threads. Both are the whole host's.

**Fix.** The doctor watches the ticks of its own cores for 200 ms, which is the cost. The demo asks the doctor.

**Test.** `tests/cases/launch/doctor-warns-of-load-on-other-cores`.

# A trace takes compute for a wait beside a helper thread

**How it showed.** A rank computes for 600 ms, while its helper thread waits for events with a timeout. The trace shows none of that compute. It puts the step down to "other wait", and to the "network" for a message of 0 B.

**Found by.** The independent test of a user's particle code, by a model.

**Cause.** WaitTracer (src/rank/session/wait_tracer.cpp) records no thread, so Walk::go_back (src/cli/trace/critical_path.cpp) takes any thread's wait for the rank's. A wait also seems to be put down to a transfer that ended during it, even for the time before that was posted. The last is a guess from the output.

**Fix.** Each wait and mark has its thread. A rank's waits are those of the threads that mark steps. If those never wait, the waits of others count that a transfer has ended. Leaving out only the threads that call `sleep_in_waits` was rejected, as a helper need not call it. Posts have no thread, so the waits of a second communicating thread still count as compute beside a marking thread that waits too.

**Cost.** None without a trace.

**Test.** The case of this name, and `WaitsOfAProcess`.

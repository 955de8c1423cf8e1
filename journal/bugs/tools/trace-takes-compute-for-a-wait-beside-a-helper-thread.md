# A trace takes compute for a wait beside a helper thread

**How it showed.** A rank computes for 600 ms, while its helper thread waits for events with a timeout. The trace shows none of that compute. It puts the step down to "other wait", and to the "network" for a message of 0 B.

**Found by.** The independent test of a user's particle code, by a model.

**Likely cause.** WaitTracer (src/rank/session/wait_tracer.cpp) records no thread, so Walk::go_back (src/cli/trace/critical_path.cpp) takes any thread's wait for the rank's. A wait also seems to be put down to a transfer that ended during it, even for the time before that was posted. The last is a guess from the output.

**Fix.** None has been tried. The finder's idea: Record the thread with each wait, post and mark, and walk one thread's waits. At least leave out the threads that have called `sleep_in_waits`.

**Test.** The case of this name, which is marked as open.

# A trace that was merged just after mpirun lacked its end

**How it showed.** `orrery trace` straight after `mpirun` gave a timeline without the job's last 50 ms, with the status 0. For `examples/hello` that is everything.

**Found by.** A tester of the operator's tools.

**Cause.** An agent that ranks have started outlives them, and wrote its trace only at its ticks. Nothing told a reader that a file was still being written.

**Fix.** The agent hands its events to the writer whenever an endpoint has gone. It also holds a lock on its file. `orrery trace` waits until each locked file has an event from after the command began, which a quiet agent writes every 200 ms. After 5 s it names the file and goes on.

**Cost.** Merging the trace of a job that runs takes up to 200 ms longer, or 5 s if an agent is stopped. A leave does not wait for the disk, so an agent that is killed the moment after can still lose its last events.

**Test.** The case of the same name.

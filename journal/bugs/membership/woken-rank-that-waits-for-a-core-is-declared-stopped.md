# A woken rank that waited for a core was declared stopped

**How it showed.** [The case of a mass failure](mass-failure-starts-a-storm.md) failed once on a loaded host. A rank was reported as stopped just after its machine had been woken, and had returned.

**Found by.** That run. A model traced it, with a build whose agents printed the states of a late rank's threads.

**Cause.** After its own long pause, an agent has 0.5 s to report a rank that has stopped meanwhile. So it gives the rank 0.3 s for a pulse, and 0.2 s if another machine has evicted it. The pause itself counts as 50 ms of that.
With 50 machines waking on four cores, a rank's watchdog was runnable for that long and never ran. User time is no sign then, as the rank has had none.

**What failed.** The first guess was the script's order of waking, which puts an agent first if the ids have wrapped around. With that order and 0.6 s between an agent and its rank, the case held in the one run. With the usual order, and the machines woken in two halves, it failed in two runs of three.

**Fix.** After a gap of 1 s or more in its own looks, an agent that has seen no fresh pulse for 100 ms reads the state of the rank's watchdog. If that is runnable, it counts as one sign of life, from which the usual lease runs.
A stopped or frozen thread is not runnable, so its error is no later. The 100 ms are for one that was stopped during a freeze, and must run to take the signal.

The agent knows that thread by its id in the rank's namespace. So a rank in another PID namespace than its agent's is treated as before.

**Cost.** At most four reads of `/proc` for each silent rank after a pause. A rank that wakes with its machine and then never gets a core is declared stopped 3.5 s later than it was.

**Test.** The case of this name, `PulseAfterTheWatchersPause` and `PulseOfABusyProcess`. The mass failure in two halves then held in five runs of five.

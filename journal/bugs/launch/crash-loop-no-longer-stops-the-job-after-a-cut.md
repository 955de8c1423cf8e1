# A crash loop no longer stopped the job after a long cut

**How it showed.** Under `restart`, a machine was cut off for 17 s. Later its rank used up its restarts. Its launcher said "stopping the job", and the other machines ran on for ever. The same held for `MPI_Abort`, for any job whose machine 0 had died, and for a machine that had rejoined, which never heard such an order.

**Found by.** A tester of the operator's tools.

**Cause.** Only the hub passed on an order to stop, and 15 s of silence end a link to it for good.

**Fix.** Under `continue` and `restart` the agents carry the order too, in every beat. A launcher that stops keeps its agent until each neighbour has the order or is lost. If it is the agent that has used up its restarts and the hub is gone, one more is started for that. An agent that knows of its successor takes no order from its launcher, and a machine that has rejoined still gives none.

**Cost.** One unused byte of the Beat. A launcher's exit can be up to 4 s later if a neighbour is silent. Without the hub, the others learn the status but not the reason.

**Test.** `tests/cases/crash-loop-no-longer-stops-the-job-after-a-cut`, `RealMachines.ACrashLoopStopsEveryLauncherWithoutTheMeetingPoint` and `Ending.AnOrderToStopReachesEveryMachineAndWaitsOutAHarmlessCut`.

# A link that is down at machine 0 stops the job

**How it showed.** Machine 0's interface is down for 13.3 s, which is within the 15 s that launchers wait. About 2 s after it is back, the hub says that a live machine is gone, and all 14 launchers exit with 1.

**Found by.** The independent test of teams and the operator's tools, by a model.

**Cause.** A launcher ended its dials as soon as it heard the hub on the old connection. The hub's pulses flowed at once, but the other way stayed in TCP's back-off until past the hub's limit.

**Fix.** After a silence, `Uplink` dials on until the old connection has also delivered something, or has nothing left to deliver.

**Cost.** After a cut, a connection that would have recovered is replaced a little more often.

**Test.** The case of this name.

# Through the provider, a receive from any source fails for an idle peer that has closed

**How it showed.** With no fault, a master inserted a worker on another host. The worker sent nothing, closed its endpoint and exited. The master's next receive from any source failed with `FI_EHOSTUNREACH`.
It does not if the worker has sent a message first, or is on the master's host. It is older than the questions to peers that keep an endpoint lost.

**Found by.** A tester of the provider.

**Cause.** An insertion makes no link, and an agent that was started on demand ends with its last endpoint. When the master first needs the worker's machine, nobody is there to tell of the leave, and that looks like a crash.

**Still open.** No fix was tried. A link at each insertion would cover this case, but not a peer that is inserted after it has closed.

**Test.** The case of this name, which is expected to fail.

# The trace of a failed job lacked what led to the failure

**How it showed.** Two ranks finished 400 operations and returned 3. The trace had as few as none of them, or showed them as "unfinished".

**Found by.** A tester of the operator's tools.

**Cause.** Every stop ended the agent with SIGKILL, before it had written its last batch.

**Fix.** In a traced job the launcher hangs up on the agent, which then writes its trace and exits. It is killed only after 2 s.

**Cost.** The stop of a traced job takes 2 s longer if an agent is frozen.

**Test.** The case of this name.

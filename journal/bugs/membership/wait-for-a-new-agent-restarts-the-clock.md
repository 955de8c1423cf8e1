# The wait for a new agent restarted the clock

**How it showed.** A machine's agent was replaced behind a cut, and a rank sent to the address of a new endpoint there. After 3.3 s datagrams passed again, but TCP stayed cut.
The send failed 7.9 s after its post, where 5 s are promised.

**Found by.** A tester of the fixes to the agent.

**Cause.** The `Resolver` holds such a send for up to 4 s. Once the start was met, its new link got the whole 4.4 s that a stalled stream may take, on top of that wait.

**Fix.** When the wait ends, it is counted into the stall of a link that is not up yet, as an agent's own pause is. The error now comes after 4.4 s.

**Cost.** A start that is met late has less time to connect, but at least 0.4 s. If that is too little, the machine is lost once more, and resumes.

**Test.** The case.

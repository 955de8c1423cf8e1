# The next job was refused by the last one's meeting point

**How it showed.** Two jobs ran one after the other with the same `--meet` and different secrets. Machine 1's second launcher reached the first job's hub, which was still stopping, and gave up at once with "the other side holds a different secret".

**Found by.** A tester of the operator's tools.

**Cause.** A dialler took any wrong answer for final. The hub must go on answering after the meeting, since its own machines may dial again, and can't tell them from others until the handshake is over.

**Fix.** Once the meeting is over, the hub's answer says that it takes no newcomers. A dialler that finds such an answer wrong goes on dialling, and gives the reason if its time runs out. A meeting that is still open refuses a wrong secret at once, as before.

**Cost.** The acceptor's `aim`, which meant nothing, has a meaning.

**Test.** `tests/cases/next-job-is-refused-by-the-last-ones-meeting`.

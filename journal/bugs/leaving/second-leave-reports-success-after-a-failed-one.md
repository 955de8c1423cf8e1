# A second leave reported success after a failed one

**How it showed.** A leave failed because the agent was gone. The program tried again, and got success.

**Found by.** The audit of 99c9612.

**Cause.** Leaving an endpoint that was closed always succeeded.

**Fix.** The session keeps the first result and gives it again.

**Cost.** None.

**Test.** `Endpoints.ASecondLeaveGivesTheResultOfTheFirst` in `tests/rank/conformance/endpoints.cpp`, and `tests/cases/second-leave-reports-success-after-a-failed-one`.

# A lone machine whose clock has stood still gets its errors late

**How it showed.** In a scripted simulation of two machines, one lost its power. The other was paused 100 ms later, with its clock, for 10 s. Its receive failed 3.3 s after it woke, where the contract allows 0.5 s.

**Found by.** A model that staged the documented limits which had no test.

**Cause.** `AgentClock` learns of such a pause only from another machine's heartbeat, and none comes.

**Fix.** None was written. If all of the machine's clocks stand still, its inputs are those of a run without the pause, in which 0.6 s of silence must cause no error. So no rule is right for both. Where the host steps the wall clock on waking, that could serve as a hint, but an operator's step looks the same.

**Test.** The case of this name, which is marked as open. It holds if the clock runs in the pause.

# A collective blamed a leaver whose farewell was slow

**How it showed.** A rank was gone before the job's first collective, and another's agent was paused for 1 s. Errors named a survivor that had left meanwhile, in three runs of three.

**Found by.** A tester, as what remained of [a commoner bug](first-collective-blames-a-survivor-that-has-left.md).

**Cause.** A leave waits only 250 ms for the farewells that name the culprit. One that still had no link by then was cancelled, and its blame went with it. No longer wait fits within the 5 s, as a leave may take 4.5 s to give up a silent machine.

**Fix.** The news of the leave carries the blame of the farewells that it cancels, in streams and in rosters. The other agent only keeps these last words. A member whose collective has failed with `peer_left` asks its own agent for them.
So they close no context and nothing waits for them: they can change the name in an error, but not whether or when it comes.

**Cost.** A new frame, of 24 bytes for each such context and linked machine. A leave with no unfinished farewell sends none. A collective that meets a leaver asks its agent one more question.

**Limits.** A leaver has last words for 256 contexts. They are not in the ledger, and the neighbours don't pass them on. So the leaver is still named where its agent is lost before it has had a link to the partner's. That was read from the code.

**Test.** The case.

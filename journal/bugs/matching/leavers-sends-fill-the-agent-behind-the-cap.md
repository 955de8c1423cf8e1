# The sends of leavers filled the agent behind the cap

**How it showed.** A rank stayed at its cap. Endpoints of another machine each sent it 20,000 messages and left, one after the other. Their agent grew by 111 MB for 20 of them, and by 334 MB for 60.

**Found by.** A tester of the cap on envelopes.

**Cause.** An aborted send stayed in its line as a husk. A held line lost one only to an invitation, or to a search that accepted it.

**Fix.** A send that is aborted with its endpoint is taken out of the held line at once, as a recalled one is. One that has been picked, or has yet to be filed, goes at its turn as before.

**Cost.** The abort takes each such message out of the line's indexes in the same round.

**Test.** The case of this name.

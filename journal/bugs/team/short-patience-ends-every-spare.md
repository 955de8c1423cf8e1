# Short patience ends every spare

**How it showed.** With a `patience` of 1 s or less, every spare gives up a moment after the start with "no quorum", though nothing has failed, and is not restarted. The first kill then ends the job for want of members.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/team/protocol/member.cpp, out_of_patience_at: a spare's patience runs from the answer to its last hello, and it says hello once a second.

**Fix.** None has been tried. The finder's idea: Count from the first hello that is unanswered, or refuse such a patience. Up to 3 s, a harmless cut ends a spare in the same way.

**Test.** The case of this name, which is marked as open.

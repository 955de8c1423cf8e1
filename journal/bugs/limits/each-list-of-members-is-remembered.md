# Each list of members that has had a collective is remembered

**How it showed.** An endpoint that stays, and has a collective with new endpoints in every step, grows without end.

**Found by.** The audit of the known limits, by a model.

**Cause.** A group may be made again, and a loss in between must break it, or its collectives would be matched in the wrong places. So a list goes only when a member is lost.

**Fix.** None was built. Dropping a list once a member has left was argued: the others can still finish a short broadcast in that group, so a later loss could give a wrong answer. It needs collectives with a forgotten leaver to fail at once.

**Test.** The case of this name, which is marked as open.

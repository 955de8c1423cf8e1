# A wildcard missed the death of a member of a later group

**Found by.** A tester of the core, by reading.

**How it showed.** A wildcard outlived its group. A later group of that context had an endpoint of another job, whose death went unnoticed.

**Cause.** Only a link tells of an endpoint that is no rank. The agent stopped making links to a context's new members when its last group was dropped, though a wildcard still waited.

**Fix.** It goes on for as long as it keeps anything of that context's members.

**Cost.** None.

**Test.** `Losses.AWildcardThatOutlivesItsGroupMissesNoMemberOfALaterOne`.

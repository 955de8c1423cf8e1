# A collective hung in a group that had a member twice

**Found by.** A tester of the core, by reading.

**How it showed.** A group of addresses listed one endpoint twice. Its barrier never ended.

**Cause.** The endpoint plays only its later rank, so the others waited for the earlier one.

**Fix.** Such a group's collectives are refused with `bad_argument`. The group itself is not, since libfabric lets a client insert an address again.

**Cost.** One lookup for each member that is added.

**Test.** `Collectives.AreRefusedInAGroupThatHasAMemberTwice`.

# Two groups in one context mixed their collectives

**How it showed.** Two groups shared a context and two members, which called their broadcasts in different orders. Each broadcast succeeded with the other's value.

**Found by.** The audit of 99c9612.

**Cause.** Both groups counted their collectives from 0, in the same private context, so their messages looked alike.

**Fix.** The tag includes a fingerprint of the list of members: each one's job, machine and slot. That is the same however a member has made the group, and whichever incarnations its addresses name.
Two groups with the same context and the very same list can't be told apart, since making a group is local and no order of making them is agreed. They are one group, and docs/api.md now says so.

**Cost.** That of [the fix for a group that grows](collectives-hang-after-a-group-grows.md). Two fingerprints have 56 bits in which to differ.

**Test.** `Collectives.TwoGroupsOfOneContextDoNotMixTheirs`.

# A leave that outlasted its wrapper was taken for a death

**How it showed.** A program in a process group of its own was leaving in a short cut when its wrapper was killed, and the rank was restarted.
A peer made a group of the successor's address, and was told `peer_died` of a process that still ran, and whose leave then succeeded.

**Found by.** A tester of [the fix that caused it](../membership/predecessor-acts-after-its-successors-address.md).

**Cause.** An address told only of leaves that had ended.

**Fix.** That of [a rank that was killed in its leave](rank-killed-in-its-leave-speaks-after-its-death.md).

**Cost.** Nothing more.

**Test.** The case of this name.

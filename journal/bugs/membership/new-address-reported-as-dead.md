# A new address was reported as dead

**How it showed.** A rank of another job was restarted, and handed over its new address. A peer that used it was told that the live successor had died.

**Found by.** The audit of 99c9612.

**Cause.** The address made the agent presume the successor. A stream that had begun before the restart then told of the predecessor, which was taken for a further successor.

**Fix.** That of [an old roster that accused a resolved successor](old-roster-accuses-a-resolved-successor.md), which is the same bug.

**Cost.** None.

**Test.** The case of this name.

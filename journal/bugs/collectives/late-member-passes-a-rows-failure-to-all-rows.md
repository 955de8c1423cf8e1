# A late member passed a row's failure to all rows

**How it showed.** 132 ranks worked in disjoint rows, in the world's context. One rank was killed before another of its row had made the row. The barriers of all ten other rows failed for good.

**Found by.** The independent test of a fix, by a model.

**Cause.** [That fix](large-gather-fails-late-at-an-early-member.md) took the smallest group with the witness for the one that had failed. At the late rank that was the world.

**Fix.** A free bit of the farewell says that its group has over 128 members, and only such a farewell is passed on.

**Cost.** A bit on the wire. [A large part of the world](late-member-passes-a-large-halfs-failure-to-the-other.md) took another.

**Test.** The case of this name.

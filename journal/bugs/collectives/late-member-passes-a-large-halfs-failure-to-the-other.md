# A late member passed a large half's failure to the other

**How it showed.** 260 ranks worked in two halves, in the world's context. One rank was killed before another of its half had made that group, and the other half broke.

**Found by.** The independent test of a fix, by a model.

**Cause.** The farewell said only [that its group was large](late-member-passes-a-rows-failure-to-all-rows.md). The late rank had no large group but the world.

**Fix.** A farewell also says if its group can't be the world, by its size, and is then not passed on through that.

**Cost.** Another bit on the wire. Where a large group lies within a larger one that is not the world, in one context, a late member can still spread its failure. The rule that a failure in one group of a context breaks them all allows that.

**Not traced.** At first the failed half left at once. The other half then broke in one run of two with this fix, and in one of four without any passing on of farewells. By reading, a world that is dropped after its context has closed, but before the loss is known, [bids farewell itself](leaver-passes-a-rows-failure-to-all-rows.md). With a wait of 2 s before that, nine runs of nine held, and two of two failed without the fix.

**Test.** The case of this name, and `FarewellRelay.AValueKeepsItsBlameAndItsSizeApart`.

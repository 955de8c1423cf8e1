# Allreduce differs among members with unequal modes

**How it showed.** One member has other floating-point modes than the rest, as when it alone has loaded a library that flushes denormals to zero. A short allreduce then succeeds with different bits at different members, so they can take different branches on a residual. A long one gives all the same bits.

**Found by.** The independent check of the core's promises, by a model.

**Likely cause.** src/core/collective/plan.cpp: in `allreduce_short` and `allreduce_in_segment`, several members each work out the same sum. `Collective::take_steps` (src/rank/collective/collective.cpp) has each use its own starter's modes, and `signature_of` (src/core/collective/signature.cpp) leaves those out. No mode changes during a call here, so a fix for `allreduce-rounds-by-a-later-mode` does not mend it.

**Fix.** None has been tried. The finder's idea: Put the rounding and flushing modes into the signature of a floating-point reduction, so that such members disagree. Or use one member's modes everywhere. At the least, let the documents ask for equal modes.

**Test.** The case of this name, which is marked as open.

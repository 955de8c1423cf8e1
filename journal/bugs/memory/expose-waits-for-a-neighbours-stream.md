# Exposing a region waited for a neighbour's stream

**How it showed.** A rank exposed all that was left of the budget for pinned memory, and the call lasted for as long as another rank kept sending one buffer.

**Found by.** The audit of 99c9612.

**Cause.** While a region waits for room, new chunks were refused, but one that was pinned already was pinned again. With slices that overlap in time, it was never free.

**Fix.** While regions and pinned chunks together pass the budget, every pin is refused, so the region waits only for the slices that were in flight.

**Cost.** The slices of that moment are copied instead of pulled.

**Test.** `Pins.SlicesThatOverlapInTimeDoNotKeepARegionWaiting`, and the case of this name.

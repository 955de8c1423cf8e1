# A withdrawal waits for another rank's slow page

**How it showed.** A rank reads or writes 1 MB of a neighbour's region, and a page of its own buffer is slow to come in. The neighbour, whose memory is all resident, then hangs in `Region::withdraw` until that page has come, so for good on a hung file system. Between machines it doesn't.

**Found by.** The independent test of transfers between machines, by a model.

**Cause.** Regions::advance (src/core/transfer/regions.cpp) waits for the region's holds, and the stuck slice has one, from Responder::borrow or Puller::start. Engine::execute(WithdrawCommand) cancels only small accesses, and recalls no slice.

**Fix.** At each tick, `Engine::take_back_memory` looks at the slices that a lane has reported as stuck. If the region of one is closing, or its send has ended, the transfer is aborted. That recalls the slice, which frees the end that the lane is not waiting for. It is one rule for withdrawals, leaves and drops, and each now takes about 50 ms.

Aborting every local transfer at the withdrawal was not chosen, since those that are about to finish would fail for nothing.

**Cost.** The stuck read or write fails with `bad_key`, as it already did if it had another slice to ask for.

**Test.** The case of this name.

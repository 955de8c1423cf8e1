# A withdrawal waits for another rank's slow page

**How it showed.** A rank reads or writes 1 MB of a neighbour's region, and a page of its own buffer is slow to come in. The neighbour, whose memory is all resident, then hangs in `Region::withdraw` until that page has come, so for good on a hung file system. Between machines it doesn't.

**Found by.** The independent test of transfers between machines, by a model.

**Likely cause.** Regions::advance (src/core/transfer/regions.cpp) waits for the region's holds, and the stuck slice has one, from Responder::borrow or Puller::start. Engine::execute(WithdrawCommand) cancels only small accesses, and recalls no slice.

**Fix.** None has been tried. The finder's idea: At a withdrawal, abort this machine's pulls that have that key with `bad_key`. Puller::abort recalls their slices, which frees the end that the lane is not waiting for.

**Test.** The case of this name, which is marked as open.

# The provider dropped the completions of a dead origin's writes

**How it showed.** Ten calls of fi_writedata succeed with FI_DELIVERY_COMPLETE while their target computes, and a second later the origin is killed. The target has all ten writes in its memory, but its queue gives one completion and no error. The remote data of nine is gone.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** The remote data is a message. The target kept one receive for those, and posted it again only when the program read a queue. The rest were unmatched at the loss, and went with their sender.

**Why the checks missed it.** The provider's tests read each completion at once, and killed no origin.

**Fix.** A thread of each target endpoint matches the notices, and the origin sends them synchronously. So a write that has succeeded has its entry. A stock of posted receives was argued against: it only moves the limit, and with synchronous notices two writers could then wait for each other.

**Cost.** A sleeping thread for each target endpoint. Each `fi_writedata` may wait for it to wake. That was not measured.

**Test.** The case of this name.

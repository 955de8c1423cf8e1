# The provider dropped the completions of a dead origin's writes

**How it showed.** Ten calls of fi_writedata succeed with FI_DELIVERY_COMPLETE while their target computes, and a second later the origin is killed. The target has all ten writes in its memory, but its queue gives one completion and no error. The remote data of nine is gone.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** The remote data is a message. The target kept one receive for those, and posted it again only when the program read a queue. The rest were unmatched at the loss, and went with their sender.

**Why the checks missed it.** The provider's tests read each completion at once, and killed no origin.

**Fix.** A thread of each target endpoint matches the notices, and the origin sends them synchronously. So a write that has succeeded has its entry. A stock of posted receives was argued against: it only moves the limit, and with synchronous notices two writers could then wait for each other.

**Cost.** A sleeping thread for each target endpoint. Each `fi_writedata` waits for it to wake, and other messages wake it in vain.
These are round trips of 8 bytes, in microseconds, between two processes with `FI_RMA` that poll `fi_cq_read`. They shared four cores of a busy host with their agent. Old and new ran alternately, with 3,000 round trips in a run, and each range is over four runs.

| | Tagged, median | Tagged, mean | `fi_writedata`, median | `fi_writedata`, mean |
|---|---|---|---|---|
| Without the thread | 1.2 to 1.6 | 2.1 to 43 | 117 to 148 | 117 to 158 |
| With it | 1.6 to 2.7 | 2.8 to 46 | 283 to 355 | 320 to 473 |

The independent test had seen 2 to 4 become 7 to 49 for tagged messages, and 34 become 177 for `fi_writedata`, with a program of its own.

At first the thread took the domain's spin lock like any caller, and a program that polled kept it out: a round trip of `fi_writedata` took 3.6 ms on average. Callers now give way to it, which costs each call one load.
Letting a program that polls take the notices itself would save the wake-ups. That was not tried: the receive would have to pass between two threads, and one of them would have to wake on a timer to see that the polling has stopped.

**Test.** The case of this name.

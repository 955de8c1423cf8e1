# Contexts got each other's rings across engines

**How it showed.** With `ORRERY_ENGINES=2`, threads that kept to contexts of their own sent to a neighbour in the other engine. Ranks ended with SIGSEGV in a write to a ring.
In one run 33 messages were overtaken and 32 were never seen, with no error.

**Found by.** The check of the promises, with its workload of threads. The simulation has its own way to share a ring, and no conformance job had contexts' rings between engines.

**Cause.** The receiver's engine makes a ring, and leaves its file with the crew until the sender's engine hands it over. The crew kept one file for each pair, but a pair now has a ring for each context too.
If two were granted together, the sender got the later one's memory under the earlier one's name and capacity, and was refused the later one.

**Fix.** The crew keeps a file for each sender and ring name, and hands it over only for the same serial. The outlets, admissions and wake-ups already went by the name, and chunks take only the common ring.

**Cost.** A file whose sender's engine never asks for it, as when the link between the engines is lost just then, stays open. It goes with the next ring of that name, with the receiver, or with the receiver's next ring from another engine once the sender has gone.

**Test.** `EnginesOfPair.GiveEachContextItsOwnRing`, in `conformance.engines.stripes`. Twelve contexts ask for their rings at once. Without the fix it failed in ten runs of ten, as only two rings were mapped.
It checks each message too, but did not show the crash or the wrong order.

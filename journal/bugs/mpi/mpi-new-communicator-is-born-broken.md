# A new communicator was born broken

**How it showed.** A collective fails on a communicator, which is freed. From then on, every 128th new communicator with those members is broken from its start, though nobody is lost and its calls are right.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** The context of a communicator's collectives comes round after 128 uses of its number, but one that has failed stays closed.

**Why the checks missed it.** None made many communicators after a failed collective with nobody lost.

**Fix.** A member never again offers the number of a communicator that it knows to be broken. The members must agree on a number, so one that knows is enough.

**Cost.** Each broken communicator uses up one of the 65,535 numbers for good.

**Test.** The case of this name.

# An error's message threw without memory

**How it showed.** With an empty heap, `Error::message` threw `std::bad_alloc`, though `orrery.hpp` says that no call throws. A program that printed its first error after running out of memory ended there.

**Found by.** The developers, models, by reading. It was listed as a limit.

**Cause.** The sentence is longer than a string holds without allocating.

**Fix.** It then gives the name of the cause, or "out of memory" for the two names that are too long as well. The C interface and the collectives had each caught the exception, and no longer need to.

**Cost.** None.

**Test.** `short_of_memory`.

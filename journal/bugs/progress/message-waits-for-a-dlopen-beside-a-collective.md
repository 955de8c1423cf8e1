# A message waits for a dlopen beside a collective

**How it showed.** A rank leaves its first collective with an operator of its own alone, and loads a library, which takes 3 s on a slow file system. Until that ends, the rank matches no message and the collective stands still: a synchronous send to a posted receive takes 2.6 s.

**Found by.** The independent test of recent fixes, by a model.

**Cause.** Since the fix of slow-operator-delays-its-ranks-messages, the progress thread itself starts the step thread, in StepThread::try_to_take. `pthread_create` takes the loader's lock on thread-local storage, which `dlopen` holds while it opens, maps and relocates.

**Fix.** The thread that posts the first such collective starts the step thread.

**Cost.** An endpoint has that thread even if it waits for all its collectives.

**Test.** The case of this name.

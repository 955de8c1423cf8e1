# An empty heap aborted the team's thread

**How it showed.** Under `ulimit -d`, a team's ranks filled a cache until `malloc` refused, and freed it 0.3 s later. They made no call meanwhile, and yet died of an uncaught `bad_alloc`. Several often died together, and the checkpoints with them.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** The team's thread ran the protocol with no handler.

**Fix.** Before each round the thread checks that it could have 64 KB, and puts the round off for up to 3 s if not. The program may be waiting for that thread, so it waits no longer. A step that fails all the same [revokes the generation](failed-allocation-aborts-the-teams-thread.md).

A handler alone was argued and not built: a program that fills its heap after each save would lose every generation before its checkpoint was confirmed. The reserve serves only containers of its own, and a `new_handler` is the program's to set.

**Cost.** One allocation in each round. A process votes and copies up to 3 s later while its heap is empty.

**Test.** The case of this name.

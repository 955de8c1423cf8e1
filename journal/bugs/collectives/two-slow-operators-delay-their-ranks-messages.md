# Two slow operators delay their rank's messages

**How it showed.** A rank computes while two reductions of different groups advance, both with slow operators. A message of 8 B for a posted receive waits until one has returned.

**Found by.** The review of the changed documents, by a model.

**Cause.** There is one step thread, and the progress thread takes a step that comes while that is busy.

**Fix.** None. It is what [the step thread](slow-operator-delays-its-ranks-messages.md) leaves. A queue for that thread was tried, and [gave late errors](collective-waits-for-another-groups-operator.md). It would take a queue from which a waiting thread can take its own task.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.

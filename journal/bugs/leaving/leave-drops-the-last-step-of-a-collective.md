# A leave dropped the last step of a collective

**How it showed.** A member's allreduce succeeds, and so does its leave, but its last message is never delivered. Its partner, which a debugger has held for 4 s, then fails in that allreduce with "the peer left". It takes a step of up to 16 KB on a direct connection, and a partner whose budget for unexpected messages has just filled.

**Found by.** The independent check of the core's promises, by a model.

**Cause.** A step counts as done once it is written to a direct connection, but its payload may yet be declined. The leave waited only 3 s for such steps, and then cancelled them.

**Why the checks missed it.** It takes a partner that is held for over 3 s without being lost, just as its budget fills.

**Fix.** The leave waits for them as long as their receiver lives. A partner that first waits for another message [hears that none will come](rank-that-returns-early-hangs-the-job-behind-a-buffered-send.md). A step that is lost [fails the leave](leave-hides-the-loss-of-a-collectives-last-step.md).

**Cost.** A leave can last as long as a debugger holds its partner.

**Test.** The case of this name.

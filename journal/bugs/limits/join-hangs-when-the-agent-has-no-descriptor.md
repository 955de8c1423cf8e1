# Joining hung, or blamed the wrong thing, when the agent had no descriptor left

**How it showed.** Under `ulimit -n 32`, a job stood still while its agent spun, or failed with "the agent cannot reach this process's memory". So did `Endpoint::open` at any limit, once the agent had reached it.
A very small `ulimit -v` gave the same message.

**Found by.** The developer, while trying to break the fixes for refused threads and descriptors.

**Cause.** A caller that could not be accepted stayed in the listener's queue, which woke the agent without end. One that was accepted lost the descriptors that it handed over, and that counted as bad memory.

**Fix.** The agent keeps a spare descriptor, and gives it up to accept the caller. It then refuses with a reason of its own, which names both limits. An arena that doesn't fit the address space is reached like any other memory.

**Cost.** One descriptor for each agent, and one more value of `AttachRefusal`.

**Test.** The case of this name.

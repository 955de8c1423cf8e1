# An agent that has run out of descriptors can't gather

**How it showed.** An agent was left four descriptors, and eleven machines sent to its rank at once. Live peers were lost.

**Found by.** The developer, to test the fix for [one link at a time](agent-without-descriptors-loses-live-peers.md) with callers, wildcards and probes.

**Cause.** The same: no idle control connection was ever closed.

**Fix.** The same. The links take turns.

**Cost.** As on that page.

**Test.** The case of this name.

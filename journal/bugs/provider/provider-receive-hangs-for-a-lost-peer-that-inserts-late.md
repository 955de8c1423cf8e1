# Through the provider, a receive hung for a lost peer that inserted its caller late

**How it showed.** A's agent was killed and replaced, before A and B had inserted each other. B inserted A's new name, sent to it, and posted a receive that named it. Then A inserted B, and its answer failed.
B's send had succeeded and was never delivered. Its receive had neither finished nor failed after 15 s, in 6 of 6 tries. If A inserted B first, all three failed at once.

**Found by.** A tester of the provider.

**Cause.** A survivor loses every peer that its new agent knows of, and counts as having heard from them, so the provider never resumes with them. But its agent
[refused such a peer](provider-send-hangs-to-a-peer-that-keeps-it-lost.md) only once that was a member. B asks only once, and had been told that it was welcome.

**Fix.** The agent also refuses a returned peer that a provider's endpoint has heard from and has yet to insert. A new agent learns that an endpoint is the provider's only in a call,
so `fi_getname` tells it before it gives out the new name.

**Cost.** `fi_getname` takes the domain's lock. A send that used to succeed without ever being delivered now fails.

**Test.** The case of the same name.

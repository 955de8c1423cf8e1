# Through the provider, a receive hung for a lost peer that was enabled late

**How it showed.** As for [a peer that inserts late](provider-receive-hangs-for-a-lost-peer-that-inserts-late.md), but A gave out its new name before it called `fi_enable`.
B's send succeeded and was never delivered. Its receive had neither finished nor failed after 15 s, in 3 of 3 tries. If A was enabled first, both failed at once.

**Found by.** A tester of that fix.

**Cause.** `fi_getname` told the agent of the provider's group only if there was one, and `fi_enable` makes it.

**Fix.** Before `fi_enable`, `fi_getname` makes an empty group in that context, which `fi_enable` replaces.

**Cost.** One or two commands to the agent in such a call, which does not wait for them.

**Test.** The case of the same name.

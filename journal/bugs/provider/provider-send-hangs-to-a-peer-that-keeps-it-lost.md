# Through the provider, a send hung to a peer that kept its sender lost

**How it showed.** Two hosts with a link were cut apart for 7 s. A had inserted B before the cut, and B inserted A only after the heal. B's send of 8 bytes succeeded and was never delivered.
Its send of 4 MB, and its receive that named A, neither finished nor failed. The same happened if A was opened during the cut, and inserted B then.

**Found by.** A tester of the provider.

**Cause.** The provider keeps a lost member lost for good, and counted on the other side doing so too. But since [an earlier fix](provider-message-vanishes-after-a-healed-cut.md), B resumes with a peer that it has neither
inserted nor heard from. And it never loses one that its agent first hears of after the heal. A's agent acknowledged B's messages and set them aside, and nothing told B.

**Fix.** An agent refuses the messages of a returned peer with `peer_unreachable` if that is a lost member of a provider's endpoint. This needs no call of A's.
It refuses an access with the key 0 likewise, and B's provider asks with one: when it inserts a peer that it has resumed with, and when a receive first names any other.
After a refusal, receives that name A fail, injections are refused, and the next wildcard fails once.

That left [a race with A's insertion of B](provider-insertion-races-with-a-return.md), whose fix also ended the wait that is named below.

**Cost.** `fi_av_insert` of a peer that was lost and has returned waits for a round trip. The first receive that names a member sends one access to it, and does not wait. None of that was measured.

**Test.** The case of the same name.

# Through the provider, injections vanished at a peer that kept their sender lost

**How it showed.** Two hosts were cut apart for 7 s. A server started during the cut and inserted its client. After the heal the client inserted the server, and called `fi_tinject` 70 times in 7 s.
Every call returned 0, and nothing was delivered. That was so even if a send of the client's to that server had just failed.

**Found by.** A tester of the clients.

**Cause.** A gap in [the refusals of a peer that is kept lost](provider-send-hangs-to-a-peer-that-keeps-it-lost.md). The client's agent never lost the server, so only a question to the server's agent could tell it.
Only a receive that named the server asked that, and the refusal of a buffer-only send reaches nobody.

**Fix.** The first send or injection to a member asks too, and each injection takes the answers that have come. So injections are refused from one round trip after the first, and always after a send has been refused.
Those within that round trip are lost without an error entry, as in any loss, and [a receive from any source fails](provider-wildcard-hangs-for-a-peer-that-keeps-it-lost.md).

**Cost.** One small access before the first send to each member, which nothing waits for. That was not timed.

**Test.** The case of the same name.

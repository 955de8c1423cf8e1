# A short buffer that goes bad during its copy destroys the message

**How it showed.** A message of 4 KB has matched, and its copy waits behind another receive's slow page. Its buffer is made read-only meanwhile. The receive fails with `bad_buffer`, and the message is gone, though its send has succeeded. docs/limits.md admits that.

**Found by.** The independent test of the last fixes to teams and to matching without memory, by a model.

**Cause.** Placer::may_wait in src/rank/session/placer.cpp looks at the rights of a buffer of up to 8 KB, and the match is final from then on. Placer::place_next copies later.

**Fix.** Such a message is only lent to its receive. A gap keeps its place among the unexpected messages, and it goes back there if the copy fails. A claimed one stays with its claim.
A tentative match was rejected as before: it stops all matching in the context for one slow page, which `stuck-payload-keeps-its-place` forbids.

**What remains.** Later messages could pass it, until [a further fix](../matching/later-message-passes-a-short-one-whose-buffer-goes-bad.md). If the sender was lost or replaced during the copy, or was no rank and left, the message was still gone, until [a third](lent-message-is-lost-with-news-of-its-sender.md).

**Cost.** A node for each short copy that is put off, and one more test when a message is taken from its queue.

**Test.** The case of this name, and `Stalls.ShortMessagesWhoseCopiesFailGoBackToTheirPlaces`.

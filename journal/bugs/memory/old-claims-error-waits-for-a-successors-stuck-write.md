# An old claim's error waited for a successor's stuck write

**How it showed.** A rank had claimed a message, whose sender died and was restarted. The rank acknowledged both events, and the successor's write got stuck in a page of it for 7 s.
Receiving the claim then failed with `peer_died` only after 6.5 s, though that told the rank nothing new.

**Found by.** A tester of [the fix for a leaver's failed receive](leavers-failed-receive-passes-its-stuck-write.md), which had brought it.

**Cause.** That fix takes an error for news unless the endpoint has its loss on record. The acknowledgement of a return erases the record, but a claim keeps the cause.

**Fix.** Without a record, an error is no news if its peer is present and not lost.

**Cost.** None is known.

**Test.** The case of this name.

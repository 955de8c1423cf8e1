# A stranger could guess a short secret offline

**How it showed.** One answer of an agent, which any caller got, was enough to test guesses at the speed of two hashes each.

**Found by.** The review of known issues, by a model.

**Cause.** The acceptor was the first to prove anything, and the key was a plain hash of the phrase.

**Why the checks missed it.** It was a stated limit.

**Fix.** Five bytes of the dialler's nonce are now a proof over the other ten. A caller without it gets random bytes in place of the acceptor's proof. A phrase of under 22 bytes also goes through Argon2id, with 4 MB and three passes. That slows whoever still sees a proof: somebody on the path, or at a port that a member dials.

These were argued against. A fourth message would cost each connection a round trip. A higher least length would refuse secrets that work today, and would not stop a long, guessable one. A password-authenticated exchange would not cover the datagrams.

**Cost.** Each join or endpoint with a short phrase takes some milliseconds more, and 4 MB for that time. The handshake has changed, though not in size.

**Test.** The case of this name, and `Secret.OnlyAShortPhraseIsStretched`.

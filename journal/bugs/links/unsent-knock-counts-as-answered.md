# A knock that was not sent counted as answered

No program could show this bug.

**How it showed.** `Handshake::advance` reported success for a knock if `knock` had not been called, though nothing had been heard from the other side. The agent's only caller checks first that the knock has left.

**Found by.** The developers, models, through the handshake's fuzzer.

**Cause.** A knock ends with its next step, which was taken to be the answer.

**Fix.** `advance` fails for a knock until that has been sent whole.

**Cost.** None.

**Test.** `HandshakeTest.AKnockThatWasNotSentIsNotAnswered`.

# A dropped request still gave its cookie

**How it showed.** One thread dropped announced receives that nothing could match, and another got their cookies from `take_finished`.

**Found by.** The audit of 99c9612.

**Cause.** Dropping cancelled the request and waited for it while it was still announced. Its completion listed it, until the drop took it off again.

**Fix.** A drop takes the cookie back first.

**Cost.** One more brief lock to drop an announced request.

**Test.** `Waiting.AnotherThreadNeverGetsTheCookieOfARequestThatIsBeingDropped`, and the case of this name.

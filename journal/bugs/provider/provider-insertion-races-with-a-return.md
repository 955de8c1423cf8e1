# Through the provider, an insertion raced with its peer's return

**How it showed.** Two hosts were cut apart for 7 s. A was held within `fi_av_insert` of B, a stranger, until B had returned and posted. B's send of 4 MB, and its receive that named A, had neither finished nor failed after 12 s.
In the same job, an insertion of a returned peer whose machine was paused took 3.9 s, and had the domain's lock all that time.

**Found by.** A review of [the refusals of a peer that is kept lost](provider-send-hangs-to-a-peer-that-keeps-it-lost.md).

**Cause.** A's agent let B's operations in, as B was no member yet. A's provider read of the return when B was one, and so kept it lost. The insertion waited for the answer to its question, so that even the first injection could be refused.

**Fix.** The agent judges once, at the return, whether the peer is a stranger. It says so in the report, and refuses nothing of such a peer even if that is enrolled next. An insertion ends with a call to its own agent,
after which any such report has come, and resumes with those peers before anything can name them. It no longer waits for the peer's agent: an injection gives `-FI_EAGAIN` until the answer is there.

**Cost.** One more round trip to the own agent for each `fi_av_insert` of new addresses. That was not timed.

**Test.** The case of the same name.

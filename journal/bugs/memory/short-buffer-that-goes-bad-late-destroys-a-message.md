# A short buffer that goes bad during its copy destroys the message

**How it showed.** A message of 4 KB has matched, and its copy waits behind another receive's slow page. Its buffer is made read-only meanwhile. The receive fails with `bad_buffer`, and the message is gone, though its send has succeeded. docs/limits.md admits that.

**Found by.** The independent test of the last fixes to teams and to matching without memory, by a model.

**Likely cause.** Placer::may_wait in src/rank/session/placer.cpp looks at the rights of a buffer of up to 8 KB, and the match is final from then on. Placer::place_next copies later.

**Fix.** None has been tried. The finder's idea: Keep the match of a pending copy tentative, as for longer messages. Not tried.

**Test.** The case of this name, which is marked as open.

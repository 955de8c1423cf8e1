# A black hole gave late errors on Linux 5.3

**How it showed.** With `TCP_INFO` cut to the length that Linux 5.3 returns, a send on a path that drops large packets failed only after 15 s.

**Found by.** A review of what a first user may meet. No such kernel was run.

**Cause.** The receiver's window came with Linux 5.4. The missing field read as zero, so a stuck connection seemed to wait for room.

**Fix.** A missing window counts as open, but too small for a segment. A connection then waits for room only while it has nothing in flight and its probes are answered.

**Cost.** None on later kernels.

**Test.** `tests/cases/links/black-hole-gives-late-errors-on-linux-5-3`.

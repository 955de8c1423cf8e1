# A black hole gives a receiver a late error from 240 ms

**How it shows.** With messages of 30 KB and round trips of 240 to 340 ms, the receiver's error came after 5.01 to 5.28 s in 12 of 16 runs. The case shows it in about half of its runs.

**Found by.** A tester of [the fix for long links](black-hole-on-a-long-link-gives-late-errors.md), before which it took about 20 s.

**Cause.** Inferred. The receiver's own probes are small and pass, so it hears only from the sender. That posts up to a round trip later, and needs 4.6 to 4.8 s itself.

**Why it is open.** The sender's time is what a new connection needs there after a harmless cut, so a shorter one would give false losses. That was not tried.

**Test.** `tests/cases/black-hole-gives-a-receiver-a-late-error-from-240-ms`, which is marked as open.

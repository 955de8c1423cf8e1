# Reads from a leaver failed one by one

**How it showed.** A rank had 100,000 reads of 1 MB outstanding when their owner left. They took over 20 s to fail. Reads after a withdrawal, and receives of dropped sends, were as slow.

**Found by.** A tester of the core.

**Cause.** Each refusal walked the whole queue of turns to take its transfer out. A full window walked it too, in search of a short transfer.

**Fix.** A transfer knows its place in the queue, and the short ones are counted. The reads fail in 0.2 s.

**Cost.** 32 B for each matched transfer.

**Test.** `tests/cases/reads-from-a-leaver-fail-one-by-one`.

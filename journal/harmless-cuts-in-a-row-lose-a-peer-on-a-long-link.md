# Harmless cuts in a row lose a peer on a long link

**Promise.** docs/contract.md 4: a cut of up to 2 s causes no error, and only cuts with less than 0.5 s between them may count as one.

**How it shows.** Four cuts of 1.9 s, with 0.6 s between them, lost the peer at round trips of 100, 150 and 200 ms, and not at 40 or 80 ms. At 200 ms, lulls of 0.8 s were too short and those of 1.2 s were enough.
That is so amid small messages, and since [idle links are probed](receive-outlasts-a-cut-of-tcp-alone.md) also if only a receive waits. A link that nothing waits for survives.
On a busy machine, amid messages both ways, a dozen or so cuts of up to 1.8 s with lulls of 0.55 s, some of them one way only, also lost the peer in some jobs at 80 and 90 ms, and in none at 50 ms or less.

**Cause.** Read from the code. A stream that has stalled in one cut gets a new connection once an echo shows a lull. The echo, the dial and a first delivery take five round trips or more. If the next cut comes sooner, the stall runs on to its 4.4 s.

**Why it is open.** No fix has been tried. A probe could be dropped while the machine is silent, which would spare idle links only, and would put off the error if TCP stays cut after the silence.

**Found by.** A tester of the probes.

**Test.** The case of this name, which is expected to fail.

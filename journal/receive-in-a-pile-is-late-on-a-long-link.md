# A receive in a pile is late on a long link

**How it shows.** In the seed 43421538 of `--piles`, with a cap of 54 envelopes and a round trip of 10 to 20 ms, four transfers take up to 1.19 times their bound. It was the only late seed of 25,000.

**Found by.** The simulation.

**Cause.** Not traced. A match past the cap [can take three round trips](receive-past-the-envelope-cap-is-late.md), which the bound has no room for.

**Test.** `tests/cases/receive-in-a-pile-is-late-on-a-long-link`, which is marked as open.

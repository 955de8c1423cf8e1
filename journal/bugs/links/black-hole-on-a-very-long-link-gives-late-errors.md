# A black hole on a very long link gives late errors

**Promise.** docs/contract.md 4: errors within 5 s.

**How it shows.** The path drops every packet of over 1,000 bytes. Blocks of 200 KB failed after 8.2 to 12.7 s at a round trip of 400 ms, and after 5.6 to 16 s at 600 ms. Blocks of 8 MB were in time.

**Cause.** The receiver replaces stuck lanes after 2 s. A trace showed that it had done so before the sender counted them as stuck, which takes four of TCP's round trips. So the stream was not padded until a later connection.

**Why it is open.** Padding at the first tick after those four round trips was tried, and is not enough. The sender would have to learn of a stuck lane sooner, or keep its clock from one connection to the next. Neither was built.

**Found by.** The tests of [the fix for shorter links](black-hole-on-a-long-link-gives-late-errors.md).

**Test.** The case of this name, which is expected to fail.

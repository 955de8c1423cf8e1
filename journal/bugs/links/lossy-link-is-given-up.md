# A lossy link is given up

**How it showed.** Twelve machines traded messages for 20 s over links that lost packets at random. With TCP's usual least time-out of 200 ms, sends failed with `peer_unreachable` in one run of two at 20% loss,
and in both at 25%. With the 8 ms that Linux allows from 6.15, it took 30%.

**Found by.** A model that staged the documented limits which had no test.

**Cause.** TCP backs off, and each new connection needs a handshake of several packets. So a stream may get nothing through in the 4.4 s after which it counts as cut.

**Fix.** [Knocks](../../knocks.md).

**Cost.** As on that page.

**Test.** The case of this name.

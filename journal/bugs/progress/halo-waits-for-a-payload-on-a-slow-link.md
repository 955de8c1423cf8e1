# A halo waits for a payload on a slow link

**How it shows.** At 1 Mbit/s, messages of 8 B take about 1 s behind writes of 60 KB, with a bound of 0.25 s at most.

**Found by.** The developer, as what remains of [a wait of 19 s](halo-waits-behind-a-window-that-a-slow-link-has-opened.md).

**Cause.** A payload of up to 64 KB goes whole into the control stream, and the least window is 80 KB. That is under a millisecond at 1 Gbit/s, and over half a second at 1 Mbit/s.

**Why it is open.** The window was brought down from 2 MB to its least. Below that, the first payloads go before anything is known of the rate, so all over about 8 KB would have to be pulled, on every link.
Pulling them [lost live machines that had few descriptors](middling-messages-stall-for-want-of-lanes.md).

**Test.** `tests/cases/halo-waits-for-a-payload-on-a-slow-link`, which is marked as open.

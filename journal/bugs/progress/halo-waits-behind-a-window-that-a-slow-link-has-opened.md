# A halo waited behind a window that a slow link had opened

**How it showed.** On a link of 1 Mbit/s with a queue of 100 ms, a rank posted 200 writes of 60 KB. Its later messages of 8 B took up to 19 s, with no fault.

**Found by.** A tester of the core.

**Cause.** One such write fills the least window, and takes over 100 ms. A rest was counted from the last sending, so the time between two writes passed for one. A probe that had waited in the link's queue was
then believed, and the link got the first window of a long one, which is 2 MB.

**Fix.** A longer round trip is believed only 100 ms after the last bytes have come back. The stream is [bounded by its connection](../links/stopped-ranks-error-waits-for-an-answer-behind-a-slow-stream.md) too.
With that bound alone the slowest halo took 0.7 to 2.1 s in four runs, and with both 1.0 to 1.5 s in six. A halo still waits for the one or two payloads ahead of it, so the contract's bound [is not kept](halo-waits-for-a-payload-on-a-slow-link.md) on so slow a link.

**Cost.** None measured.

**Test.** `tests/cases/halo-waits-behind-a-window-that-a-slow-link-has-opened`, and `Pacer.TheTimeThatOnePayloadTakesOnASlowLinkIsNoRest`.

**On a busy host** the case also met another weakness, which is not cured. The likely cause is that a ping is slow because an agent waited for its core, so that an idle link gets the first window of a long one.
With twelve jobs and six spinning processes on one core, 4 of 6 runs had a halo of 2.6 to 2.8 s. The case now makes some round trips just before its writes, and then 12 of 12 took 1.0 s.
The limit of 2.5 s is unchanged. Halos on so slow a link stay an [open bug](halo-waits-for-a-payload-on-a-slow-link.md).

# Short probes with pauses never see past the cap

**How it showed.** A rank at its cap polled every 100 ms with a probe that waited 1 ms, on a link with a round trip of 10 ms. Each said `no_message`, though the message had been sent a second before.

**Found by.** The developer, while fixing [the loop without pauses](short-probes-never-see-past-the-cap.md).

**Cause.** The pick comes while no probe waits. It has passed others, so it can't be kept, and goes back.

**Still open.** Three ways were argued, and none was built. A remembered answer would go stale, as the receiver is not told when a held send is recalled or aborted. A cancel that waited for the pass would make the probe overrun its timeout.
And `envelope_limit` is promised only to probes that don't wait.

**Test.** The case of this name, which is expected to fail.

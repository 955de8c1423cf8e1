# Short probes with pauses never saw past the cap

**How it showed.** A rank at its cap polled every 100 ms with a probe that waited 1 ms, on a link with a round trip of 10 ms. Each said `no_message`, though the message had been sent a second before.

**Found by.** The developer, while fixing [the loop without pauses](short-probes-never-see-past-the-cap.md).

**Cause.** The pick comes while no probe waits. It has passed others, so it can't be kept, and goes back.

**Fix.** A receive, probe or claim that is cancelled stays posted until each held machine has looked for it, and the picks of that pass have come. It keeps its place among the receives and is matched like any other,
so the order needs no further rule. The lapsed searches and their heirs, which [had broken the order](heir-overtakes-after-a-void-pick.md), are gone.

A probe or claim is cancelled within its own call, so it may have any message. The cancel of a receive returns at once, and the program may then ask for a message that this receive must not get.
So the receive takes only an envelope that has gone back before, which proves that it was sent before the cancel. Any other that it accepts ends it first. In a loop, the first receive thus brings the message once, and the second gets it.

Two other ways were argued. A remembered answer would go stale, and can't serve a claim. Keeping the pick would need a way to give it back, for a receive with a wider mask.

**Cost.** At the cap, a probe or claim that finds nothing, and the cancel of a receive that is younger than a round trip, take until the pass has come: one round trip in the simulation. A machine that is silent is waited for
for half a second, and then not again until it has answered. The envelope and the pass each have a new flag, and a pass with picks is sent twice, at 24 B.

**What remains.** Receives that are dropped needed [a fix of their own](dropped-receives-never-see-past-the-cap.md). A cancel takes effect at once while 256 others wait, and a pass that takes over half a second is missed.

**Test.** The case of this name, and `Polling.*` in `tests/core`. `RandomPolling.*` mixes short probes, claims, cancels, drops and recalls with a sender's stop or death, under the simulation's check of the order.

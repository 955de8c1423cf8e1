# Damage to every large packet gives no error

**Promise.** docs/contract.md 1: damage "costs only time, unless nothing gets through, which is a cut", and 4: errors within 5 s of a cut.

**How it showed.** A switch changed a word in every packet of over 1,400 bytes, past TCP's checksum. Under a mixed load, errors came after 5.2 to 5.8 s, and after a spell of 3.7 s blocks stayed stuck for 3 s more.
With blocks alone, no error had come after 10 s, in which the agents had dialled 18,571 times. No byte was wrong.

**Cause.** Each try broke on the checksum, and the next followed at once. Heartbeats and handshakes are small, so no lease ended. TCP delivered bytes all the time, which the timers of stalls take for a slow link that is making progress.
`BlackHoleWatch` looks for packets that TCP can't deliver, and there were none. The stall after the healing was not traced; a flood of thousands of connections a second is the likely cause, and it went with that.

**Found by.** The check of the promises, once it could damage bytes.

**Fix.** The agent tells the core of damage, and a `DamageWatch` counts the tries that have brought nothing else, for the stream and for the lanes apart. After 16, the connection is replaced only at a tick. After 2.6 s the epoch ends.
Errors now come after 2.7 s, with 70 to 140 dials, and transfers go on within 50 ms of the end of a spell of 1.5 s.

A link that is merely noisy must not count as cut. So damage halves the source's window, and with it the slices, down to 32 KB, and a connection's first records have 4, 8, 16 and 32 KB. Those two were argued, not measured.
A back-off for every connection that breaks young was rejected, as it would slow the recovery from plain resets.

**Cost.** Where damage lets no slice of 32 KB through in about 70 tries, the link is lost, though a later try might have passed.

**Test.** The case, and `DamageWatchTest`.

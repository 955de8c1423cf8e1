# A control stream took another stream's record

**How it showed.** A card sends a packet with a stale payload, that of the control stream to another machine. If the two records have the same length and number, a receive succeeds with the other machine's halo.

**Found by.** The independent check of the core's promises, by a model.

**Cause.** A record's sum started only from its number in the stream, and a slice's seals from 0.

**Why the checks missed it.** The tests' damage changed bits, or dropped a record. It never put another stream's in its place.

**Fix.** Both start from a seed, the checksum of the handshake's two nonces. A seed from the agents' incarnations would have been the same for each new connection of a pair. The records between launchers, and an agent's replies, have no seed yet.

Two first versions of the case, each with one long job, never failed on the old code. The likely reason is that the first repair restarts one stream's count. With 60 short jobs it failed in 3 of 3 runs.

**Cost.** A change of the wire, but no further bytes or work for a record or slice.

**Test.** The case of this name, `CheckedStream.SoIsARecordOfAnotherStream`, and `LaneDamage.NorDoesASoundSliceOfAnotherConnection`. The fault of lanes was not shown on real processes.

# A small message is late in rare seeds

**How it showed.** In the seed 7470457, a message to another job took 79 ms with a bound of 57, amid a burst of large transfers at 1 Gbit/s. A second seed had [another cause](fetch-waits-behind-payloads-in-the-stream.md).

**Found by.** The simulation, in 800,000 seeds.

**Cause.** A message of 8 to 64 KB waited for room in the window for its payload, even if it was to be pulled or pipelined, and only its envelope would go. With the window at its smallest, one
envelope left in each round trip. A line's turn is counted in bytes sent, so that line kept its turn for up to 200 round trips, and the lines to other ranks waited.

**Fix.** A request that carries no payload needs no room for one.

**Cost.** None was seen.

**Test.** `Sender.AnEnvelopeWaitsForNoRoomForAPayloadThatStaysBehind`, which the case of this name runs.

# A small message is late in rare seeds

**How it showed.** In the seed 7470457, a message to another job took 79 ms with a bound of 57, amid a burst of large transfers at 1 Gbit/s. In 8153397 of `--stops`, one of 1 KB took 57 ms with a bound of 51.

**Found by.** The simulation, in 800,000 seeds.

**Cause.** There were two.

1. A message of 8 to 64 KB waited for room in the window for its payload, even if it was to be pulled or pipelined, and only its envelope would go. With the window at its smallest, one
   envelope left in each round trip. A line's turn is counted in bytes sent, so that line kept its turn for up to 200 round trips, and the lines to other ranks waited.
2. Declined or pipelined payloads of up to 64 KB were fetched through the control stream, 256 KB at a time. Lanes to other machines kept a queue of 3 ms at the port, and the stream's socket was small, so it
   carried 5 MB/s. The fetch of the small message waited behind those payloads, and so did the word that it had arrived.

**Fix.** A request that carries no payload needs no room for one. And a payload of over 8 KB is fetched through the stream only while about 64 KB are wanted that way, its own included. Otherwise it takes the lanes, which share the port by transfer.
Links with a round trip of over 4 ms are left as they were, since dialling a lane takes two round trips.

**Cost.** Such payloads now wake a copy worker at each end, and may have to dial a lane. That has not been measured.

**Test.** `Outbox.AnEnvelopeWaitsForNoRoomForAPayloadThatStaysBehind` and `FetchesInTheStream.ASmallOneDoesNotWaitForAllTheAnswersThatGoItsWay`. The case runs the two seeds.

# Later posts starve a link of its descriptor

**How it showed.** An agent was limited to 96 descriptors, and its rank kept 64 reads in flight among 200 machines, chosen at random. A read failed with "its machine cannot be reached" in two runs of two, though no more links were busy than there were descriptors.

**Found by.** A model that measured how costs grow with the job.

**Cause.** Read from the code. [Parking](agent-without-descriptors-loses-live-peers.md) freed an eighth of the connections at the end of a tick, whatever the need, and the links that waited dialled again only at the next one. In between, fresh posts took those descriptors. A link could lose that race until its stall was too long.

**Fix.** At least as many links are parked as are waiting, and those repeat their dials at once. Both runs then ended well. The two changes were not tried apart.

**Cost.** None while there are descriptors. Without, the 16,000 reads took 32 and 36 s, against 1 to 2 s with enough, on seven cores of a busy host. A connection is parked no sooner than a tick after it was made, so each descriptor serves at most ten first contacts a second. Parking at the moment of need would lift that, and was not built.

**Test.** `ConnectionProgress.ParkingMakesRoomForEveryLinkThatWaits`. The simulation has no limit on descriptors, so nothing tests the repeated dial.

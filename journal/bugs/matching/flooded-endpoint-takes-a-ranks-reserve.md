# A flooded endpoint took a rank's reserve

**How it showed.** One rank was flooded up to the cap on envelopes, and then a further endpoint that it opened. An empty send to the machine's other rank then waited for its receive.

**Found by.** The audit of 99c9612.

**Cause.** Room is set aside for the endpoints that exist when the shared part fills. A later one had a reserve all the same, out of whatever was left below the cap, which was the ranks'.

**Fix.** The ranks' reserves are counted apart, and what is unused of them is never room for an endpoint that is no rank.

**Cost.** An endpoint that is opened while its machine is at the cap has no room until some is freed. Its receives still find their messages.

**Test.** `Reserves.AreNotTakenByEndpointsThatComeLater`, and the case of this name.

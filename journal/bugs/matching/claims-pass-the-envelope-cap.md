# Claims passed the cap on envelopes

**How it showed.** A rank at a cap of 1,024 claimed 3,000 messages that were held back. The machine's count passed the cap, and an empty send to an idle rank waited for its receive.

**Found by.** The audit of 99c9612.

**Cause.** A claim that waits must succeed at the cap, and its envelope was counted with no look at the room. That used up the other ranks' reserves.

**Fix.** An envelope that is claimed without room is counted for its endpoint alone, where the limit on requests bounds it. The endpoint frees room again only once it has received as many.

**Cost.** `waiting_envelopes` leaves those claims out.

**Test.** `Reserves.AreNotTakenByClaims`, and the case of this name. The simulation checks the cap with no allowance, and that no more envelopes are kept past it than there are claims.

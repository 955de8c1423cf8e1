# A store landed after an address had told of its origin's end

**How it showed.** A rank resolved the address of a peer under a later start of that peer's machine, and was told that the peer had died. A write or atomic of the
earlier start then took effect in its region, against promise 3.

**Found by.** The simulation: seeds 43010576, 43411095 with `--piles`, and 43510389 with `--stints`.

**Cause.** An address can be ahead of the control stream. Messages that were still in the stream were set aside or refused, but accesses were performed.
The same held for the predecessor of a restarted rank whose address was the first that was heard of its slot.

**Fix.** The target's agent refuses those accesses. Those of an earlier start get `bad_key`: a zombie may still wait for the answer, and has had no event that would explain an error which blames its peer.

**Cost.** One more look-up for each access, in a map that is nearly always empty. It was not measured.

**Test.** `Resolver.NoStoreLandsOnceAnAddressHasToldOfItsOriginsDeath`, `Resolver.AZombiesStoresFailOnceAnAddressHasToldOfItsSuccessor` and
`Resolver.NoStoreLandsFromAPredecessorOfTheFirstIncarnationThatIsKnown`.

Seed 43105495 with `--stops` failed the same check through a fault of the simulation. A short write within one machine went by lane, and the simulated agent recalled no slices,
as a real one does. It now does, and the check excuses no write. The slowest errors of up to 11 s in these runs were no bug: after a violation, nothing runs but the clock.

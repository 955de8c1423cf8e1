# Equal groups gave one collective the value of another

**How it showed.** A root made its group anew before the third broadcast, and the other member before the second, which then succeeded with the third's value. Two more ways led to a wrong value: groups that differed only
in which endpoint had a reused slot had the same fingerprint, and a leaver's part of a collective could be taken for its successor's.

**Found by.** A reading of the code.

**Cause.** Each copy that was made counted its collectives from 0, and the count was in the tag. The fingerprint named slots, and nothing named incarnations.

**Fix.** The tag has no count. Messages between two members keep their order, and any loss between them breaks the group. A count that outlived its group would have to be kept for ever.
The fingerprint names a further endpoint's tenure of its slot, and its machine's start, for which an address now says whether it is a rank's. An agent closes a context that holds messages of a leaver when its successor comes.

**Cost.** Members that disagree about a broadcast's root, which gave wrong values in that broadcast, may now get them in later ones too.

**Test.** `Collectives.EqualGroupsAreOneWheneverEachMemberMakesItAnew`, `Whereabouts.TheNextEndpointInASlotMakesAnotherGroup` and `Fault.ALeaversSuccessorIsNeitherLeftWaitingNorMistakenForIt`.

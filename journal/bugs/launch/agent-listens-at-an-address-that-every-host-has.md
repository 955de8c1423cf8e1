# An agent listened at an address that every host has

**How it showed.** A host whose name leads to none of its interfaces chose a service address on loopback, or the link to its management controller.

**Found by.** A model that tried the product on the set-ups of ordinary clusters.

**Cause.** Only some bridges of containers were put behind the other interfaces.

**Fix.** So are addresses on loopback, IPv4's link-local ones, and the devices of more container networks. Every address of the host's name counts, and not only the first.

**Cost.** None.

**Test.** The case.

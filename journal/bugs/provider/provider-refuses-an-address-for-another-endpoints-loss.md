# The provider refused an address for another endpoint's loss

**How it showed.** A libfabric program's agent was killed. The program opened another endpoint on the same address vector, and left the old one open.
`fi_av_insert` then refused the new endpoint's own name with `FI_EINVAL`, in 12 of 12 tries. A refused address takes no index, so later ones would have had other indices than the program expected.

**Found by.** A tester of the clients and connectors.

**Cause.** The vector asked only its first endpoint whether an address was good. That one had yet to attach to the new agent, and refused every new address.

**Fix.** An address is good if any endpoint of the vector knows it. While none has an agent, a new address is still refused.

**Cost.** None that is known.

**Test.** The case of the same name.

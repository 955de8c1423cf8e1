# Machines of two address families lost each other

**How it showed.** Two machines each have IPv4 and IPv6, and reach each other by both. They meet over IPv6, and one has `--listen eth0`, which gives its agent the IPv4 address. The job starts and works, and after about 4 s the two sound machines lose each other. The agents blame a firewall, of which there is none. The same befalls a machine that rejoins with an address of the other family, or that reaches a meeting at `[::]` by another family than the rest.

**Found by.** The independent test of the launcher, by a model.

**Cause.** An agent sent its datagrams from the socket at its own address, which can't send in the other family, and ignored the error.

**Why the checks missed it.** Each test's machines had one family.

**Fix.** Such a datagram goes through a socket of the right family. Refusing the machine was argued against, as it would keep a sound one from rejoining.

**Cost.** A socket is opened for each such datagram. That was not measured.

**Test.** The case of this name.

# A meeting by name never filled over IPv6

**How it showed.** Real machines meet at `--meet first-host:7000`, as in the documents. Machine 0 has Debian's usual line "127.0.1.1 first-host", and the others know that name by an IPv4 and an IPv6 address. The meeting never fills: they say "nobody answers" until their time is up. The same happens with only IPv6.

**Found by.** The independent test of the launcher, by a model.

**Cause.** For a name that means loopback on machine 0, the meeting point listened in IPv4 only. The others dialled only the name's first address.

**Why the checks missed it.** The tests' names had one address.

**Fix.** It listens in both families, and the others dial each address in turn. A launcher dials again the one that has answered.

**Cost.** None.

**Test.** The case of this name.

# A firewall for UDP was blamed on a rank

**How it showed.** Behind a firewall that passed only TCP, a job started and ran for 3.5 s. Then a live peer was lost, and no line named UDP.

**Found by.** A review of what a first user may meet.

**Cause.** Only datagrams renew leases, and the agent didn't tell a machine that had never answered one from a machine that had died.

**Fix.** When it gives up a machine that has a connection and has never answered a ping, the agent says so once, with the address. The job still fails. Leases over TCP were not built: after a harmless cut, TCP backs off for longer than a lease can wait.

**Cost.** None.

**Test.** `tests/cases/links/firewall-for-udp-is-blamed-on-a-rank`.

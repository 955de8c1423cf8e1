# A path that passes only knocks gives a late error

**How it showed.** A firewall drops all that follows the first 3 KB of each connection between two machines. A message neither arrives nor fails within 5 s.

**Found by.** The review of the changed documents, by a model.

**Cause.** Knocks pass, and each one that is answered gives the link more time, up to 15 s.

**Fix.** None. Before there were knocks, the error came after 3.1 s. They stay, since [the false losses](../membership/incast-on-a-slow-port-loses-live-senders.md) that they cure need no fault at all. To both ends this path looks like a full queue that lets a packet through now and then. The independent test of the knocks, by a model, found it too. With heartbeats also cut for 1.3 s in every 8, its send had not ended after 58 s, in one run, as the 15 s began again with each silence.
That hang is mended: lulls of 2.5 s or more now add up. A plain limit on the whole stall was rejected by argument, since on a long link it would lose a live peer to harmless cuts that go on for long enough. The error is still late.

**Cost.** None.

**Test.** The case of this name, which is expected to fail. `ConnectionProgress.SoDoesOneThatIsAlsoCutAgainAndAgain` shows the hang.

# A large job takes leavers for lost if their machines go together

**How it showed.** In a job of 70 machines, the ranks of 64 leave with success, and their machines are switched off five seconds later, as when workers' nodes are given back. The wildcards of the ranks that stay then fail with `peer_unreachable` for a leaver. Nobody is cut off, and a job of 64 machines gets it right.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** src/core/membership/departure_news.cpp, `DepartureNews::pass_on_changes`, does nothing in a large job. A departure goes beyond the neighbours only with a later flood about that machine, so it ends with them.

**Fix.** A large job passes changes on too, in turns. A turn sends about one datagram, with 19 machines' departures, to each neighbour. There is one in each tick at first, and after a burst of twelve one in four ticks.
At first that gave an agent 338 datagrams when 500 machines ended at once, where a test allows 250. So a machine that has just finished takes no turn for 0.75 s.

**Cost.** While many ranks leave, an agent sends about as many datagrams again as in calm, and it keeps a record of each machine that has a leaver.
By that rate, word of 64 machines takes some 0.3 s to spread, and of 500 some 3 s. Machines that go sooner than that, with all who have heard, still take it with them, as [a cut](../links/leaver-reported-lost-behind-an-earlier-cut.md) does.

**Test.** The case of this name.

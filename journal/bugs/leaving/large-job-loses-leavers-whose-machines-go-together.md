# A large job takes leavers for lost if their machines go together

**How it showed.** In a job of 70 machines, the ranks of 64 leave with success, and their machines are switched off five seconds later, as when workers' nodes are given back. The wildcards of the ranks that stay then fail with `peer_unreachable` for a leaver. Nobody is cut off, and a job of 64 machines gets it right.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/core/membership/departure_news.cpp, `DepartureNews::pass_on_changes`, does nothing in a large job. A departure goes beyond the neighbours only with a later flood about that machine, so it ends with them.

**Fix.** None has been tried. The finder's idea: Pass departures on at leisure in a large job too, at a limited rate or with the pings of neighbours, or let them travel with the gossip's tables.

**Test.** The case of this name, which is marked as open.

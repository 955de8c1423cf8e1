# A leaver was reported lost when its machine went

**How it showed.** A rank left, with success, and its machine was switched off. A wildcard on a machine that never had business with it failed, and named it as unreachable.

**Found by.** The audit of 99c9612.

**Cause.** A leave was told only to machines with a link. The others presumed the rank present, and lost it with its machine.

**Fix.** A rank's leave opens links to its machine's neighbours and waits for them too. Whoever passes on a call to look at a machine adds which of its ranks have left (`Departures`), and
with up to 64 machines that is flooded at once as well. A machine that never had the roster believes it when it loses the leaver's machine. It holds none of the leaver's messages, so order doesn't matter.
Linking to every machine was rejected: a cut between two machines without business would then become a loss.

**Cost.** A leave takes a connection to each neighbour, and waits for one that has just crashed until that is lost, though it doesn't fail for it. There is a new kind of notice.

**Test.** `UnlinkedLeaver` in `tests/core/protocol/leaving_test.cpp`, and `tests/cases/leaver-reported-lost-when-its-machine-goes`.

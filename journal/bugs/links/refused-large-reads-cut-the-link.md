# Refused large reads cut the link

**How it showed.** A rank kept reads of over 64 KB posted with a withdrawn key. After 15 s the two agents gave each other up, and every rank of both machines got `peer_unreachable`.

**Found by.** The audit of 99c9612.

**Cause.** The lanes counted as stalled while any slice was outstanding, and only a slice that landed ended that. A refusal did not.

**Fix.** A stall belongs to the oldest transfer on the lanes, and ends when that is refused or ends. The refusals of later ones don't end it, so they can't hide dead lanes.

**Cost.** None that was seen.

**Test.** The case, and `ConnectionProgress.RefusedReadsAreNoStall`.

# A first contact failed behind harmless cuts

**How it showed.** A path was cut for 0.4 s in every second. A first message failed after 4.4 s with `peer_unreachable`.

**Found by.** The audit of 99c9612.

**Cause.** An unanswered dial was repeated after 1, 2 and 4 s, as is TCP's own, so every try could fall into a cut.

**Fix.** A dial that the other host's TCP has not answered in 100 ms and two round trips makes the agent challenge that machine. It dials again as soon as an echo shows that the path has been open since. A host that is only slow has answered in its kernel, and keeps its time for the handshake.

**Cost.** Ten challenges a second while a dial is unheard. On a path that passes heartbeats and no TCP, up to seven dials a second until the link is given up.

**Test.** The case, and `ConnectionProgress.AFirstMessageFindsTheLullsBetweenCuts`.

# Knocks

**The problem.** A stream that carries nothing for 4.4 s while heartbeats pass counted as cut, since a firewall may stop TCP alone and the error is due in 5 s. But that verdict rested on a handful of tries.
Live peers were lost [in an incast](bugs/membership/incast-on-a-slow-port-loses-live-senders.md), [on a lossy link](bugs/links/lossy-link-is-given-up.md) and [between cuts in a row](bugs/links/harmless-cuts-in-a-row-lose-a-peer-on-a-long-link.md).

## Options

The bugs' pages have the numbers of those that were built before. The others were rejected by argument.

- **More time** makes the error of a real cut late.
- **Less back-off.** `TCP_THIN_LINEAR_TIMEOUTS` did not help, and `TCP_RTO_MAX_MS` can't go below a second.
- **More redials** end connections that were about to deliver, and each takes five round trips.
- **A knock that the other kernel acknowledges** was built once. It is no proof that an agent is there, and knocks piled up at a paused one.
- **A knock that the other agent answers (chosen).** The handshake's second message proves the secret and the agent's start, and takes the same two round trips. The deadline of a stall then runs from the last knock that was answered.

On [a crowded host](bugs/membership/crowded-host-loses-machines-that-answer.md), knocks did not help, whether agents or kernels answered them.

## What keeps errors in time

- Only one end dials, and a firewall may stop just that way. So the other end needs a dial or a knock from it as well. On a long link the dialler knocks in every silence, as the other end can't ask in time for the lull.
- Knocks don't count while the errors of a stop wait for the stream, nor for a first contact with a machine whose roster has changed.
- A path that passes knocks and nothing else is given up after 15 s without a cut. That error used to come after 4.4 s. No such path is known.

## Cost

None until a stream has stalled for a second. Then a link sends 20 dials a second, and a large packet twice in a round trip, until one is answered. An agent has at most 512 knocks open, and none when descriptors are short.

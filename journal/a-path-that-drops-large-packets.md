# A path that drops large packets

**The problem.** With packets over 3,000 B dropped, heartbeats and handshakes still pass, so no lease ends. A 16 MB send failed only at the
bulk lanes' last resort, after 15 s. A 4 KB message failed after 4.4 s. Both errors said that the machine had been silent, which sends
the reader to the wrong place. The usual cause is a switch that lacks the jumbo frames that the hosts use.

## Options

Only the last was built. The others were rejected by argument.

- **Lower the 15 s to 4.4 s.** That clock runs at the receiver, until a whole slice has landed. It can't tell a black hole from a slow link, or from a sender
  whose port is busy with a thousand other machines. It would turn lateness into errors, with a wrong diagnosis.
- **Padded heartbeats.** They would have to match the packets that TCP sends, or be fragmented, and firewalls drop fragments on sound paths.
- **`tcp_mtu_probing`.** It would carry on at a smaller size, but it is the administrator's setting.
- **Ask the sender's kernel (chosen).** A stall already makes either end replace the connection after a second. In a black hole, the new connection completes its
  handshake and then never delivers its first large packet. `TCP_INFO` shows that. After 2.6 s of it, over however many
  connections, and with heartbeats passing, the sender ends the epoch. Its heartbeats tell the other end why.

Only new connections are asked about, for a second each, so a running job pays nothing. The cause stays `peer_unreachable`, which
programs already handle, and the message says the rest.

## What was wrong at first

- **Back-off alone was the sign of a stuck connection.** That missed a 4 KB message dropped by the sender's own firewall. Such a packet never counts as sent,
  and the back-off starts anew whenever the other end sends something. Unsent data with an open window and nothing in flight now counts too.
- **A connection counted as new until it had delivered 32 KB.** On paper, a series of short cuts under light traffic could then add up to a verdict.
  Now it must have delivered no more than 1,200 B, which a connection that has repeated the stuck data has passed.

## Result

Sends, reads and writes of 4 KB, 100 KB and 16 MB, on new and on used connections, with the drop at either end: both ranks
get the error after 2.6 to 4.0 s. Links of 64 kbit/s to 1 Mbit/s, and 10% and 20% loss, never gave this verdict.
At 256 kbit/s and below, and at 20% loss, some transfers fail at the older limits on stalls, as they did before.

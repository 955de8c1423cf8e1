# Through the provider, a first message vanished after a healed cut

**How it showed.** Two hosts with a link were cut apart for 7 s, and a server opened its endpoint meanwhile. After the heal, an idle client inserted its name and sent a first message. The send succeeded, and the server's receive from any source got neither the message nor an error. If the server was older than the cut, the client's sends failed for good, though the two had never named each other.

**Found by.** A tester of the provider.

**Cause.** An agent estranges every endpoint from all that it knows on a lost machine. The provider acknowledged no return, so the stranger's messages stayed set aside. As it was no member, no wildcard failed. A native program that had the sender in no group, and so no reason to look at its events, waited in the same way.

**Fix.** There are two parts.

- The agent marks a return with `never_heard` if no message of that peer has ever reached the endpoint. The provider acknowledges such a return, unless the address has been inserted. No hole can come of that: a sender whose message was lost on the way had inserted the receiver, so it has lost that for good and sends nothing more.
- If a peer that is no rank has returned, and nothing is acknowledged for 3 s, the wildcards that its messages wait for fail with `peer_returned`, as they do for [a leaver's successor](../leaving/wildcard-waits-for-a-restarted-leaver.md). That tells native programs, and the provider's if the peer had been heard from.

The agent does not resume with such a peer by itself. A native sender can acknowledge and send on after a lost message, and the receiver would skip that untold.

**Cost.** A field in the report of a peer, and in `PeerEvent`, both in what was padding. A look-up in a set for each message from a peer that is no rank, which MPI's are. The provider looks for events whenever it reads an empty queue or posts a wildcard. None of that was measured.

**Test.** The case of the same name, `Losses.AReturnSaysWhetherTheStrangerWasEverHeard` and `Losses.AWildcardDoesNotWaitForEverBesideTheMessageOfAReturnedStranger`.

# An impostor passed on a member's answer to the handshake

**How it showed.** A machine crashed, and another user took its agent's port. A live agent dialled that port and believed the user, who held no secret.
A receive succeeded with forged bytes, the user read a message of the job, and a send to the dead rank succeeded.

**Found by.** The audit of 99c9612.

**Cause.** The acceptor's proof covered only the two openings, and every acceptor gives one to any caller. The impostor sent the dialler's opening to a live
member, even to the dialler's own listener, and passed the answer back. The same worked against lanes, the meeting, `--rejoin` and `orrery status`.

**Fix.** The proof also covers a [binding](../../../docs/wire.md#the-handshake), which each side works out for itself. For a stream or a lane it is the wanted agent's
incarnation and address. For a dial by address alone it is both ends of the connection. The acceptor's address would not be enough there: an impostor can take
the call, give its port up to a member that is about to start, and relay to that. A relay fails at the answer, so it never gets a greeting to pass on.

**Cost.** A change of the wire, with the same lengths and round trips. One byte of the nonce now says what the dialler wants. `--meet`, `--rejoin` and `orrery status` no longer
work through a proxy or NAT, which can't be told from a relay. Agents never could be reached through one, as a card holds its agent's own address.

**Test.** `EveryPurpose/Impostor.*` in `tests/transport/handshake_test.cpp`, and `tests/cases/impostor-reflects-the-handshake`.

# The fields of wire version 18, and the reason for each

This page is not kept up to date: [the manual](../docs/wire.md) has the rules, and `src/wire/` the present structures. [architecture.md](../docs/architecture.md) explains the words.

Structures travel as they lie in memory: little-endian, in the order of the tables below, with no hidden padding. A dash is
unused, and sent as zero. There is no negotiation: parties of different versions refuse each other, so any change to a
layout or a meaning raises `wire::version`.

| Between | Over | Carries |
|---|---|---|
| agents | UDP | [heartbeats](#heartbeats) |
| agents | one TCP connection, opened on demand | [the control stream](#the-control-stream) |
| agents | TCP connections, up to eight each way | [slices](#bulk-lanes) |
| ranks of two machines | a TCP connection that the agents hand over | [small messages](#direct-connections) |
| a rank and its agent | a local socket, then shared memory | [commands and reports](#between-a-rank-and-its-agent) |
| launchers | TCP | [the meeting](#between-launchers) |

Every connection and datagram carries a **proof** of the job's secret: 16 bytes of keyed BLAKE2b, over a phrase that names
its purpose and over the bytes concerned. The key is the secret's BLAKE2b hash, which for a secret of under 22 bytes goes through Argon2id. That keeps strangers out. After the handshake, a connection is neither encrypted
nor authenticated, so the network must be trusted not to read or alter it.

## Names

A **Card** (48 bytes) names one start of one agent.

| Bytes | Field | Why |
|---|---|---|
| 8 | `job` | Random. Tells a machine of this job from an outsider with the same secret. |
| 8 | `incarnation` | Random, so that a restart needs no disk and no clock to be told from its predecessor. |
| 18 | `address` | IPv6 or mapped IPv4, and one port for both TCP and UDP. |
| 2 | `machine` | Its place in its job. |
| 4 | `replacements` | How many agents its launcher had started before it. |
| 8 | `seated_at` | The job's age when that launcher took the place: 0, unless it rejoined. |

The last two fields, and then the incarnation, put all the agents of one place in an order that every machine agrees on. A machine only ever
moves up that order, which spares a restart the wait for the old lease and keeps a zombie out. The **job's age** is the longest that any of its machines
has counted on its monotonic clock. Heartbeats spread it, so an informant gives a later seat than the last even if it never heard of that one.

An endpoint is a **slot** (2 bytes) on a machine. Its **generation** counts the processes that had the slot before, and with the
card gives its incarnation. Its **life** counts stops as well as restarts: a frame for another life is refused, so nothing
reaches an endpoint that its sender has given up. Once a machine has used all its slots, those of further endpoints that have left are given out again. Each such **tenure** has eight generations,
from 32768 up, and keeps its first under a new agent. A new tenure, like a further endpoint of a machine that has rejoined, is nobody's successor: each agent gives it a name of its own, with an **alias** for the machine.

A public `Address` (64 bytes) is a card, a slot, a generation (2), the wire version (4), the agent's shared settings (4), flags (2: 1 if it is a further endpoint's, 2 if the slot's last leave is unfinished),
and the generation after the slot's last one that began to leave, or 0 (2). A **JobTable** is
the counts of machines and ranks (4 each), the job's age (8), its shared settings (4), its EngineMap (4), `seated_over` (8), a card for each machine, and a machine and slot (2 each) for each rank.
An **EngineMap** is 0 where each agent has one engine. Otherwise it has the job's machines (2), each agent's further engines (1) and each engine's ranks (1). Between agents, and to ranks, engine E of machine M is then
machine `E * machines + M`, at the port E further on, with `E << 40` added to its incarnation. Launchers and the purpose `table` list whole machines.
The **shared settings** are those that must be equal at both ends: `checksum` (1), the `network` profile's number (1) and `error_deadline` in seconds (2).
Times on this page are for 5 s. Under a longer deadline, the unit of `silence_ms`, `age_ms` and `flush_ms` grows in proportion. Under a shorter one, that of a liveness table shrinks.

## The handshake

Every TCP connection starts with three messages.

| From | Bytes | Contents | Why |
|---|---|---|---|
| dialler | 24 | `ORRY`, version (4), nonce (10), the first bytes of a proof over it (5), `aim` (1) | The length and the first 8 bytes are the same in every version. |
| acceptor | 40 | The same with 15 random bytes, and a proof over both and the binding | A dialler whose short proof is wrong gets random bytes for that. It answers even a wrong version, so that the dialler can name both. |
| dialler | 120 | A Greeting, and a proof over both openings and the Greeting | Fresh nonces make a recording useless. |

A **knock** only shows that a path is open. Its dialler sends the first and third messages at once, padded with zeros to one segment of full size, and that proof covers only its own opening and the Greeting.
The connection ends with the acceptor's message.

The **binding** keeps an impostor from passing on a member's answer. It doesn't travel: each side takes it from its own socket, and from whom it is or wants.
The dialler's `aim` is 1 for a control stream, a lane or a knock, which want one start of one agent, and 0 for the rest, which want whoever is at an address.
The acceptor's is 2 at a meeting that is over, and else 0. A launcher that finds such an answer wrong goes on dialling, as the next job may listen there.

| Bytes | Binding | Why |
|---|---|---|
| 8 | The acceptor's incarnation, or 0 if the aim is 0 | No other agent can answer for it, not even at its address. |
| 18 | The acceptor's address | Nobody at another address can relay to it. |
| 18, 4 | The dialler's address, or 0 if the aim is 1; - | A port may change hands between the dial and the answer. |

| Bytes | Greeting | Why |
|---|---|---|
| 4 | `purpose` | 0 control, 1 bulk, 2 table, 3 meeting, 4 snapshot, 5 direct, 6 knock. 2 to 4 use no other field, and 5 only `connection` of the Hello, for its id. |
| 4 | `settings` | The dialler's shared settings, which say whether all that follows comes in [checked records](#checked-records). An acceptor with others hangs up. |
| 48 | `dialler` | Its card. A card that the acceptor doesn't take for current is turned away: heartbeats settle who is who. |
| 8 | `wanted` | The incarnation dialled. A successor at the same address must not take its predecessor's stream. |
| 56 | `hello` | Below. |

A control connection is answered with the acceptor's own Hello, and then frames flow both ways. Only the agent with the lower
incarnation dials one, so two never race. The other asks for it in a heartbeat. A `table` connection is answered with a 64-bit
length and the current JobTable, which is how a machine rejoins through any live agent. A `snapshot` connection is answered likewise
with what the machine's endpoints are waiting for and how they have lately spent their time, for `orrery status` (`src/wire/snapshot.hpp` and `pace.hpp`).

| Bytes | Hello | Why |
|---|---|---|
| 4 | `epoch` | Rises when either side gives the other up. Hearing a higher one ends one's own. |
| 4 | `connection` | Rises with each dial, so a late connection can't replace a newer one. Bulk lanes quote it. |
| 8 | `epoch_start` | Where the speaker's stream began in this epoch. Positions never start again, so no sequence number is reused. |
| 8 | `acknowledged` | The last acknowledgement that the speaker saw. In a new epoch, its messages past this are dropped, as it has reported them failed. |
| 8 | `received` | Where the other side resumes, so a reset loses and repeats nothing. |
| 8 | `evicted` | How many of the hearer's endpoints the speaker has [evicted](failures-behind-outages.md): given up without their agent's word. |
| 4, 4 | `kept`, `kept_since` | The speaker has so much of the frame at `received`, from that connection on, so the other side resumes behind it. It keeps a part once three connections have each brought only a part. |
| 4 | `voided_in` | The last connection before which the speaker had frames to void for a stop. Both sides forget a part that was kept before it. |
| 4 | unused | |

The slots of those endpoints, 2 bytes each, are the first bytes that the speaker sends on a control connection. They have no position in the
stream, and are repeated on each new connection until a frame comes back. The hearer sends no frame before it has read them all. It drops the
messages to those endpoints that lie past `acknowledged`, and each begins a new life if it has not yet.

## The control stream

A stream is frames, back to back. Each starts with its kind, which fixes its size, and some are followed by a payload of at
most 256 KB. A **position** counts the stream's bytes, and the writer keeps them until they are acknowledged. A **sequence number** names
an envelope or an access by the position just past it. So neither needs a number of its own, and quoting one acknowledges
all that came before. A malformed frame ends the link's epoch, and harms no other link.

    eager                   rendezvous                     declined                  small read
    envelope, bytes -->     envelope -->                   envelope, bytes -->       access -->
    <-- acknowledgement     <-- acknowledgement            <-- NACK                  <-- finish, bytes
                               (the receive matches)          (the receive matches)
                            <-- fetch, fetch, ...          <-- fetch
                            slices, on lanes ==>           data, bytes -->
                            <-- finish                     <-- finish

A large write is a rendezvous that starts with an access. A large read is only fetches and slices. Protocols are numbered 1 eager,
2 pull and 3 pipeline, and causes as in `orrery::Cause`.

### 1. Acknowledgement (16 bytes)

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `unawaited` | Whether a rank has found no receive for a payload of that machine since the last one. The sender then keeps the payloads of a backlog behind. |
| 2, 4 | `parks`, - | If not 0, the speaker needs the descriptor and closes the connection whose number, modulo 65,535, is one less. Neither end makes another until it has a use for it. |
| 8 | `position` | All up to here has taken effect, unless a NACK or finish has said otherwise. One completes a whole batch of eager sends. |

One that a sender waits for rides with the next frame, or leaves alone once the agent has nothing else to do, and within 20 us.
On an idle link that an operation waits for, the last one is repeated as a [probe](bugs/links/receive-outlasts-a-cut-of-tcp-alone.md), which only TCP answers.
On a long link whose lane is stuck, it is repeated for 9,000 bytes, to [try a large packet](bugs/links/black-hole-on-a-long-link-gives-late-errors.md).

### 2. Envelope (40 bytes, and the payload if eager)

Eager messages and requests to send are the same frame in the same stream. That alone keeps them in order.

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `proposal` | Eager, or a request to be pulled or pipelined. |
| 1 | `synchronous`, `buffered` | With bit 0, the send may not complete before a match. With bit 1 it is buffer-only, so its acknowledgement may wait for a reply until the agent's next round after 50 us, or until an [ACK request](#17-ack-request-1-byte). |
| 1 | `pick` | 0 unless a [search](#14-search-40-bytes) has picked it. 1 if it is the oldest of its line, so that it may be kept like any other. 2 if it overtakes: it is then only for a receive that the last [pass](#15-pass-24-bytes) covers, and is **undecided** until `taken`, `returned` or a finish answers it. |
| 2, 2 | `source`, `target` | Slots. The link gives the machines. |
| 2 | `life` | Of the target, as the sender knows it. |
| 1 | `collectable` | The payload, of at most 256 KB, would have come eagerly. It has stayed behind to let others pass, because it is not in the send pool, or because the receiver wanted none. It is fetched even if no receive comes, while the budget has room. With the value 2 it is better off on a lane, so that waits for the receiver's next tick. |
| 1 | `repeats` | It has come back as `held` before. Only such a message may go to a receive whose cancel is waiting for a pass. |
| 4, 8 | `context`, `tag` | What is matched. |
| 8 | `immediate` | The sender's own 64 bits. |
| 8 | `length` | Of the whole message, so a probe or a truncation can report it. |

### 3. NACK (16 bytes)

The answer to an envelope that was not taken as proposed. The kinds 0, 1, 2 and 4 come before any acknowledgement that covers the envelope.

| Bytes | Field | Why |
|---|---|---|
| 1, 1, 6 | kind, `verdict`, - | Below. |
| 8 | `ticket` | The envelope. |

| NACK | The receiver kept | The sender |
|---|---|---|
| 0 `deferred` | The envelope of a synchronous send | Waits to be fetched. |
| 1 `declined` | The envelope, as the payload budget is full | Waits, and sends that target only requests until invited. |
| 2 `held` | Nothing, as the envelope cap is reached or an earlier one went back | Keeps it in its place, and sends that target only what [searches](#14-search-40-bytes) pick until invited. Then it sends up to 32, and eight times as many as have been answered. |
| 3 `uncollected` | The envelope, but not the payload that it has just collected. This acknowledges nothing. | Waits to be fetched, or ends if it was aborted meanwhile. |
| 4 `undecided` | Nothing yet. It had no room for a pick that was in order, and its rank is deciding. | Treats the line as `held`, and the pick as undecided. |
| 5 `taken` | An undecided pick, for a receive or a claim | Waits to be fetched. |
| 6 `returned` | Nothing, as no receive takes that pick | As for `held`. |

From a first `held`, `undecided` or `returned` until a pass that `resumes`, each envelope but a pick is held, unless it is refused. The agent decides that without its rank.
No message that may be kept passes an undecided pick.

### 4. Resume frame (4 bytes)

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `invitation` | 0 lifts `declined`, once half the budget is free. 1 lifts `held`, when there is room, and a pass always answers it. 2 has no target, and asks for what was refused with `try_again` to be sent again now. |
| 2 | `target` | Flow control is by receiving endpoint, so one flooded rank stops no other. |

### 5. Access (56 bytes, and the payload of an eager write)

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `mode` | 0 read, 1 write, 2 fetch-add, 3 swap, 4 compare-swap, 5 load, 6 accumulate, 7 store, 8 `close_context`, 9 `try_context`. The answer to 6 and 7 tells no value, so they need only the right to write. |
| 1, 1 | `proposal`, - | A write that is not eager is fetched by the target, which so controls what flows into it. |
| 2, 2, 2, 6 | `source`, `target`, `life`, - | As in an envelope. |
| 8 | `key` | Random, so it can't be guessed, and means nothing to a successor. Addresses never travel. |
| 8, 8 | `offset`, `length` | In the region. For an atomic, the length is its width. |
| 8, 8 | `operand`, `expected` | For atomics. The mode `close_context` ends the collectives' context in `key` at the target: its errors carry `operand`, which has 31-bit digests of the culprit and of the witness who has lost it (`src/wire/blame.hpp`). Its bit 31 says that the group has over 128 members, which must pass it on. Bit 63 is then clear if the group is not of the size of its job. The mode `try_context` changes nothing, and is answered with `group_broken` and that value if the context is closed there. If the group whose fingerprint is `operand` is broken there, the value is the lost member's rank. |

### 6. Fetch (56 bytes)

Asks for one slice of at most 4 MB. Nothing large is ever sent unasked.

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `protocol` | Eager: answer in this stream. Pull: on a lane, and the target is registered. Pipeline: on a lane, and it isn't. |
| 2, 2 | `owner`, `life` | The endpoint whose region is read, or 0xffff for a send or write. |
| 2 | `confirms` | Not 0 if the receiver will confirm, so that the source may lend its pages to the kernel rather than copy them. It is 1 + `connection` mod 65535, since a fetch that is repeated after a reset is no longer waited for, and gets a copy. |
| 8 | `slice` | Never used twice, so a late slice can't land in another transfer. |
| 8 | `source` | The key, or the sequence number. The source keeps no state for a transfer, so a lost slice is just asked for again. |
| 8, 4 | `offset`, `length` | The slice. |
| 4 | `transfers` | How many of the receiver's transfers from this source take turns, which weighs its share of the source's port. It is 1 while they catch up after an outage. 0 in an eager fetch marks a collection. |
| 8 | `reach` | From the offset to the transfer's end, so one that is out of bounds fails before any byte is written. |
| 8 | `remote_key` | What a card needs to write this one slice. It is 0 on plain TCP. |

A **confirmation** is an eager fetch of no bytes at the transfer's end, made once every slice has landed. It is refused if the send
has ended, in which case the pages may have been reused on their way, and the receive fails. For its part, a source that has served
a fetch with `confirms` ends that send only at the finish, or when it gives the link up.

A **collection** fetches the whole payload of a `collectable` envelope, without waiting for its match. The source answers those in order, when its port has room.
Once the payload has left, only a finish, the NACK `uncollected` or the loss of the link ends the send. A fence drops the message unless the payload had been acknowledged.

### 7. Data (16 bytes, and the payload)

A small slice, which no block can delay here, or the refusal of any fetch. Those for short fetches may pass those for longer ones.

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `cause` | Why it is refused, or 0. After `try_again` the source's memory is held up, and the range is fetched again later. |
| 1, 1 | `lacks_lanes`, - | With `try_again`, for a fetch that asked for a lane: the source is short of descriptors, and the rest of the transfer is fetched in the stream at once. |
| 4 | `length` | Of the payload. |
| 8 | `slice` | The fetch. |

### 8. Finish (24 bytes, and the payload of a small read)

Ends an access, a fetched send, or a send whose target is gone. That of a small access comes after its acknowledgement if its copy took long, or if it has waited for a holdup. Even then it may say `try_again`.
It says `peer_unreachable` to a send, or to an access with the key 0, if the source has returned but is a lost member of the target in the provider's context, as that never resumes. One that was a stranger at its return is not refused.

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `cause` | The outcome. `try_again` says that an access has done nothing, as its target is held up, and is to be sent again. |
| 1 | `protocol` | What carried the bytes in the end. It is pull only if every slice was. |
| 1 | `collected` | The payload has been collected and kept. This acknowledges the stream up to `value`. |
| 4 | `length` | Of the payload. |
| 8 | `ticket` | The operation. |
| 8 | `value` | What an atomic found, or where a collected payload ended. |

### 9. Member (24 bytes), and 10. Roster (1 byte)

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `state` | 1 present, 2 stopped, 3 dead, 4 left, 5 left earlier, 6 left under a predecessor, 7 done sending: it is present, but its leave waits for receives, and the listener has all its envelopes that are not held back at the cap. |
| 2, 2, 2 | `slot`, `generation`, `life` | The endpoint. The counts show a death or stop that was over before it could be told. |
| 2 | `predecessors` | In state 5: how many incarnations just before this one left too, each after one life. |
| 1, 1 | `successor_due`, `failed_for_good` | In state 4: the process has failed since, and is being started again, or is not. The frame is repeated when that changes. |
| 2 | `slots_alike` | In a roster: the same goes for so many slots after this one, up to 255. |
| 2, 8 | `agents_since`, `leaver` | In state 6: how many agents ago it left, and which incarnation did, as that would be in slot 0. |

A member frame is in the stream so that it comes after all that the endpoint sent. Each epoch's stream starts with one for each
run of endpoints that are alike, and then the roster frame. Nothing is addressed to a machine before its roster has come, so every frame names a life
that its sender has heard of. In a roster, the frame of a restarted rank follows those of all its predecessors that left cleanly, in state 5, so that
a machine which missed a leave doesn't take it for a death. A machine that knows of nobody in the slot ignores them.

A new agent leaves an endpoint of its predecessor out of its rosters until that has attached again, died, or stayed away for a lease. One that had left is in state 6,
which brings no new incarnation. A machine that had a link and yet missed that leave has dropped the leaver's messages, and takes it for dead. One that had none, and knows only an earlier incarnation, reports the leaver as a restart.

### 11. Slice ACK (16 bytes)

A slice has landed. It mostly travels with the next fetch, and lets the source keep a window for its own port. A slice that is thrown
away gets none, so nothing may wait for one for long.

| Bytes | Field | Why |
|---|---|---|
| 1, 1, 6 | kind, `probe`, - | 0 for a slice. 1 is a source's question whether a machine that waits for its port is alive, and 2 the answer, which is sent at once. |
| 8 | `slice` | One that the source doesn't remember is ignored. |

### 12. Death notice (32 bytes)

In a roster, before a rank's member frames, if the last death in its slot was under an earlier agent. A machine that knows of an earlier leaver there reports that death.

| Bytes | Field | Why |
|---|---|---|
| 1, 1, 2, 4 | kind, -, `slot`, - | The rank. |
| 8 | `incarnation` | The one that died. |
| 8, 4, 4 | `seniority` | Its agent's `seated_at` and `replacements`, and its generation. They order it against the leaver. |

### 13. Recall (32 bytes)

A sender takes back a message that is parked. If it is still among the unexpected ones, or set aside, and lacks its payload, it is dropped, and a finish says `cancelled`. Otherwise there is no answer, and the send ends as it would have.
At most 512 recalls are unacknowledged at a time. The receiving rank answers, so a recall may take effect after later frames, but never in a later epoch.

| Bytes | Field | Why |
|---|---|---|
| 1, 7 | kind, - | |
| 2, 2, 4, 8 | `source`, `target`, `context`, `tag` | As in its envelope. They say where to look. |
| 8 | `ticket` | Its envelope's. |

### 14. Search (40 bytes)

From its first `held` until a pass `ends`, a receiving endpoint tells that machine of each receive that may want one of its messages, in the order of posting.
The sender picks the oldest message that the search accepts and that no earlier one has picked. If there is none, the search stands until a later message meets it.

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `step` | 0 begins a **series**: all earlier searches are forgotten, and every receive that waits is told again. 1 shuns `source`, whose messages no wildcard of this series can take. 2 is a receive's pattern. |
| 1, 1 | `with_payload`, - | The pick may go eagerly. Not for a probe, a claim or a wildcard, whose payloads would often be sent in vain. |
| 2, 2 | `source`, `target` | The sending and the receiving slot. A `source` of 0xffff is any. |
| 4, 4 | `context`, - | |
| 8, 8 | `tag`, `ignore` | As in a receive. |
| 8 | `serial` | Rises with each receive. In step 0, it is the number of the series. |

Nothing says that a receive has ended. A new series begins instead, once there have been twice as many searches as it could have. One also begins if a pick
could not be offered to its receive. A series of more than 3 x 2^21 frames is malformed.

### 15. Pass (24 bytes)

The sender answers searches and resume frames only when all its envelopes to that target have had their answers. Its picks then follow this frame, in the order of sending, and the receiver matches them like any others.

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `resumes` | It answers a resume frame for envelopes, so the oldest messages follow the picks, and may be kept. |
| 1 | `asks_for_series` | A pick was aborted or recalled before it left, so no search counts until the next series. |
| 1 | `ends` | Nothing is held back any more, and the searches are forgotten. If an envelope has gone back meanwhile, the receiver begins a new series. |
| 2 | `target` | |
| 1, 1 | `is_complete`, - | No more picks of this pass follow. A pass that has picks is sent again behind the last, with this set and without `resumes`. |
| 8 | `series` | A pass of a series that the receiver has come to distrust covers nothing. |
| 8 | `covers` | Each receive with a lower serial has been looked for. |

The cancel of a receive waits for a complete pass that covers it, for half a second at most.

### 16. Last word (24 bytes)

A leave cancels the leaver's unfinished `close_context` accesses, and in a large group few members get one. This frame tells their blame instead, for the latest 256 contexts. It goes to every linked machine before the member frame of the leave, and is repeated in rosters. Of a machine's further endpoints, only the latest 64 that had any are remembered, and four more for each rank.
It closes nothing. The receiver keeps it for a `try_context` command whose `expected` is not 0, which it answers by itself: with `group_broken` and that blame, or else with success. That answer waits for a write of that member which is stuck in the asker's memory.

| Bytes | Field | Why |
|---|---|---|
| 1, 1, 2, 4 | kind, -, `slot`, `context` | The leaver's slot, and the collectives' context. |
| 8 | `leaver` | Its incarnation, so that the word is not taken for a successor's. |
| 8 | `blame` | The `operand` of that access. |

### 17. ACK request (1 byte)

Asks for an acknowledgement without delay. It follows unacknowledged envelopes that are `buffered`, once a flush waits for them or an operation finds the window full.
If it has no answer after 30 us, an empty datagram follows, which wakes an agent whose ranks all compute.

### 18. Direct (24 bytes)

One step in the life of a [direct connection](#direct-connections).

| Bytes | Field | Why |
|---|---|---|
| 1, 1 | kind, `step` | Below. |
| 2, 2, 2 | `source`, `target`, `life` | For an offer, as in an envelope. |
| 4 | `connection` | Its id, chosen by the agent that offers, and odd if that has the lower incarnation. If two offers cross, the odd one stands. |
| 4, 4, 4 | `count`, `passed`, `confirmed` | Counts of the pair's messages. |

| Step | Says |
|---|---|
| 0 `offer`, 1 `accept` | The hearer of `accept` dials. An offer is refused by `close`. |
| 2 `message` | The next envelope has this `count`. If its receiver has taken it directly, a finish answers it. |
| 3 `close` | The speaker's end has taken all up to `count`, and its agent none after `passed`. So the repeats between those succeed. The speaker's own sends up to `confirmed` have succeeded. The hearer closes too. |
| 4 `died` | The same for an endpoint that has died. The other may still take what lies in its socket. |
| 5 `fence` | No `message` follows, and the speaker's sends past `count` that came directly are to be dropped. A roster begins with those that were not acknowledged. |

### 19. Pair (40 bytes)

Between two engines of one agent, about a pair ring: kind (1), `step` (1), the sender's and the receiver's slot (2 each), 2 unused bytes, `number`, `capacity`, and the two incarnations (8 each).
The sender's engine says 0 `ask`, 1 `admit` with its count of the pair's messages, or 2 `wake`. The receiver's says 3 `granted` with the ring's serial, 4 `refused` or 5 `closed`.

## Bulk lanes

The source of the bytes dials. A lane carries slices one way, in any order, and never sees a tag.

| Bytes | Field | Why |
|---|---|---|
| 8 | `slice` | Says where the bytes go. One that nobody expects is read and thrown away. |
| 4 | `length` | |
| 4 | `registered` | Whether the source was, which decides whether this counts as a pull. |
| 8 | `remote_key` | As in the fetch. Any other breaks the lane, and nothing is stored. |
| 4 + 4 | `seal` | The checksum of those 24 bytes, so that a damaged header chooses no buffer. Both seals start from the connection's [seed](#checked-records). |
| `length` | the bytes | |
| 2 + 2 | `source` | 1 if intact, 0 if it turned out to be unreadable, 2 if its process is exiting. Either way the slice is padded to its end, as a shared lane can't be left mid-frame. So a write's slice is held back until this has come, and no padding reaches a region. |
| 4 | `sum` | The bytes' checksum, CRC-32C, which starts from the low half of `slice`. It is 0 if `checksum` is off. A wrong one breaks the lane. |
| 4 + 4 | `seal` | The checksum of the 8 bytes before it. |

Under `--network verbs`, each end's socket carries only a sealed `CardAddress`, the source's first. The header and trailer are then sends on that queue pair, and between them goes a sealed `Offer` for each 256 KB, with no padding.
The target reads each, and answers with an empty send. The trailer follows the last answer. `src/wire/slices.hpp` has both structures.

A slice or an access that failed because a process is exiting is not reported until the member frame that says it is dead, or has left.

A source resets a lane when it closes it, which drops lent pages that are still unsent. Lanes belong to one control connection.
If any of them breaks, all are closed, and the missing slices are fetched again. A further lane that can't be dialled is done without.

## Checked records

A control stream, a launcher's messages and an agent's table or snapshot travel in records, each of which is checked before any of it is used. A bad one
breaks the connection, and the ordinary resumption repairs the damage. With `checksum` off, a control stream has no records.
A connection's **seed** is the checksum of the two nonces of its handshake, the dialler's first.

| Bytes | Record | Why |
|---|---|---|
| 4, 4 | `length`, `complement` | A damaged length would otherwise leave the reader waiting for bytes. |
| 4 | `sum` | The content's checksum. In a control stream it starts from the seed plus the number of records before, so that none can be lost, repeated or taken from another stream. The acceptor writes with the seed's complement. |
| `length` | the content | Up to 64 KB of a control stream, or one message or reply. |

## Heartbeats

Liveness has its own datagrams, because TCP backs off after a cut for longer than a lease can wait. A datagram is the wire
version (4), a proof, a Heartbeat, up to 100 Failures, and up to 19 Notices if there is room: at most 1,220 bytes. In [gossip](#gossip), a part of a table follows the Heartbeat instead. The first two are alike in every version, so an agent can
say that it refuses one of another. A heartbeat may be lost, repeated or
replayed, and says nothing that does harm when it is old.

| Bytes | Heartbeat (136 bytes) | Why |
|---|---|---|
| 48 | `sender` | Its card. A new card is believed only once it has echoed a challenge less than a second old. |
| 8 | `wanted` | Whom the sender takes the receiver for. |
| 8 | `stamp` | A challenge, unless 0: the sender's own clock, which nobody else interprets. With the top bit set, its pong renews no lease, and an agent that has just woken gives that before its timers have run. |
| 8 | `echo` | A stamp, returned. The lease runs from the stamp, so it proves both directions, and a delayed pong gains nothing. |
| 8 | `job_age` | Adopted if it is more than the receiver's, as after a pause that stopped its clock. It also dates the heartbeat's notices, so that a late copy starts no new flood. |
| 4 | `epoch` | Tells a machine that it was given up. A pong from another epoch renews no lease. |
| 4 | `connection` | The last that the sender had, which exposes a half-open one. |
| 1 | `roster_changed` | Not 0 once one of the sender's ranks has failed: open a link, to learn which. In a job of over 64 machines, this and the notices also cover further endpoints, and it is also set once their leaves form more runs than the notices tell. |
| 1 | `failures` | How many Failures follow. Only a pong has any. |
| 2 | `silence_ms` | In a pong, the longest silence of the endpoints that are not listed as Failures. The lease that the pong gives ends within 4.75 s of that silence's start. |
| 2 | `finished` | How many machines in a row, from the sender on, have finished or are lost. Agents exit when that is all of them. |
| 1 | `wants_connection` | Asks the side that dials to do so. It is 1 and the time waited, in hundredths of the error deadline. |
| 1 | `roll_call` | Some count has passed over a machine for being lost, or a machine has restarted. So nobody exits before each machine has told it that it has finished, or is lost to it too. |
| 1 | `unhurried` | It may wait for the receiver's next tick, and so may the answer, which says the same. Its pong renews a lease, but measures no round trip. Only [an idle link's early renewals](leases-that-wake-nobody.md) are. |
| 1, 2 | `more_parts`, `part` | A pong with more than 100 Failures is sent in parts, numbered from 0. It renews the lease only if all of them arrive, in order. |
| 4 | `uptime_ms` | The sender's own clock. If that has advanced more than the receiver's since the last pong, the receiver's clock has stood still, and it skips the difference. |
| 1 | `black_hole` | The epoch before `epoch` ended because the path drops large packets. Only the end that sends them can tell, so this lets the other end's errors say the same. |
| 1 | `job_status` | The exit status of a rank that the sender knows to have failed for good, or 0. It travels with `finished`, so an agent that exits can tell its launcher how the job has ended. |
| 1 bit | `farewell` | Not 0 once the sender knows how the job has ended. An agent that can be replaced stays until its neighbours, or after a roll call all machines, have said so too or are lost. A lost machine is waited for until it has been silent for 15 s. |
| 1 bit | `misses_nobody` | Only with `farewell`: the sender knows that every machine has finished, even one that was lost before it could tell the receiver. |
| 1 bit | `does_last_work` | Ranks of the sender have heard that their team has finished, and still run. If it is lost before it has finished, the job has failed. |
| 1 bit | `last_work_is_lost` | Only with `farewell`: the sender has lost such a machine for good. In a large job, only its neighbours may know. |
| 4 bits | `team_fate` | The greatest that the sender has heard of: 1 if a process has given up on the team, 2 if the team has agreed that it has failed, 3 if it has finished. The receiver tells its launcher. |
| 1 | `stop_status` | Not 0 once a launcher has ordered the job to stop, with this status. The receiver tells its own launcher, and challenges each neighbour until that says the same, or is lost and has been silent for 15 s. |
| 1 | `stalled` | The epoch before `epoch` ended because no connection got anything through. So a receiver that has just had a short pause does not blame that. |
| 1 | `optional` | In a job of over 64 machines: hearsay or a later try will do for this ping. A receiver that tables can vouch for answers 640 of these a second, after a burst of 512. Past that it turns gossip on instead. |
| 1 | `gossip` | 1 asks for the receiver's liveness table, and 2 answers with the part numbered `part`. Of the other fields, only `sender`, `wanted`, `stamp`, `pong`, `job_age` and `gossip_until` then count. |
| 1 | `may_become_idle` | In a job of over 64 machines: the sender has never posted to the receiver, and has not used or awaited the link for 2 s, so its lease may lapse. A receiver that then finds it silent has a third machine tell it to look. |
| 8 | `seated_over` | The seat of the start that the sender displaced in its table. It is certainly later than that one. |
| 8 | `adopted_age` | How far the sender's job age has jumped, and so how much too early its seat may be. |
| 8 | `gossip_until` | The job's age at which gossip ends. The receiver adopts it if it is later than its own, up to 4 s ahead. |

A Failure is an endpoint that has died or stopped in the last 6 s, or that is overdue: silent for 2.2 s. The same news comes in the control stream. If
it has not come 4.4 s after the endpoint's last sign of life, the receiver evicts the endpoint. It evicts one that has not died as soon as its machine is suspected.
It also evicts one whose news has come, if operations with it still wait for slices or answers at that time.
After an eviction ahead of the news, it refuses that endpoint's envelopes and accesses with `peer_died`, until a MemberFrame ends that life or the epoch ends. Their sender has aborted them by then, and reports the cause of that.
It refuses accesses with `peer_died` too while an address is ahead of the stream, and with `bad_key` if their target has lost their source to the address of a later start, be it of that endpoint or of its machine.
If operations that a stop has failed still have no answer 4 s after the last sign of life, their sender replaces the connection. In the frames that the hello shows not to have arrived,
it lowers `life` by one before it repeats them, so that they are refused.

| Bytes | Failure (10 bytes) | Why |
|---|---|---|
| 2, 2, 2 | `slot`, `generation`, `life` | The life that has ended, or is about to. A later one is not affected. |
| 2 | `age_ms` | Since its last sign of life. |
| 1, 1 | `state`, - | As in a MemberFrame. It is `present` while the endpoint is only overdue. |

| Bytes | Notice (56 bytes) | Why |
|---|---|---|
| 1 | `kind` | 0 `look`: challenge the subject. 1 `introduce`: send the subject an `introduction`, as I can't reach it. 2 `ask_for_card`: tell me if it has a successor. 3 `departures`: which of its first ranks have left. 4 `warning`: a `look` at a machine that has a silent rank. 5 `ended_tenures`: which of its further endpoints have left. 6 `introduction`: a `look` on behalf of the subject. |
| 1 | `hops_left` | A `look` is passed on to all neighbours while this lasts. |
| 2 | `overdue` | The subject, or a rank of it, may have been silent for 1.5 s or more. Whoever looks only now takes a lease of 2.5 s instead of 3. |
| 4 | `version` | Tells the subject's fresh news from a repeat. It is 0 in a neighbour's suspicion. In kinds 1 and 6, it is the job's age in ms at the first post between the two. |
| 48 | `subject` | Its card. |

In `departures`, `overdue` numbers a group of 16 slots. The low half of `version` has a bit for each whose first rank has left, and the high half for each that is filled again.
They go before each `look` that is passed on, and also whenever they change, which with over 64 machines is at a limited rate. A machine that loses the subject without ever having had its roster reports no loss of those ranks.
One that hears of a refill only in this way loses the successor with the subject, even if that is lost already.

In a job of over 64 machines, `ended_tenures` goes along with those. The halves of `version` are the first and the last slot of a run, whose tenants have all left, up to the tenure that begins with the generation `overdue`.
A machine's notices tell of 16 runs, and one more for each of its ranks. A machine with no link to it believes them after 6 to 12 s, or when it loses the subject.
A successor adds those of the ledger to its pongs until it has a link, and they count for its predecessor too. Behind them go `departures` for the ranks that the ledger has as left and never dead. Their subject is the successor's own card with one replacement less.
An agent that finishes also sends them once to each machine of another job that it knows, if their link is neither open nor lost. There they cover the first endpoints of its first 304 slots, ranks or not.
Such a heartbeat has no other effect, and is dropped unless the receiver knows its sender's card.

A pong to a neighbour repeats the `look`s that its sender has passed on in the last 1.1 s. Such a reminder counts only for a machine that has missed the news.

An agent that has rejoined, and gets no answer from some machine, multicasts a heartbeat whose `wanted` is all ones. The group's address and port follow from the job's number.
Other rejoined agents challenge the sender if its card is new to them, and turn it away if it is a zombie's.

A zombie's challenge is answered with a `look` at its successor, which it passes on to those who still deal with it. There `overdue` is 1 if the successor is lost.
It is 2 if the sender has lost it but knows itself to be a zombie, which says nothing of the successor.
A start that may only have been [seated too early](a-seat-that-comes-too-early.md) first compares clocks with the machines that it has met, and, if its rival is lost, ends and asks to be started again.
A higher card is turned away likewise if it was not seated over the present one, and jumps of the job's age [could put the two the other way round](bugs/membership/older-start-returns-after-its-successor.md).
The `version` of a refusal is the low half of the refused incarnation.
No notice gives a NACK. [The journal](detecting-failures.md) has the reasons and the timing.

### Gossip

A liveness table has a byte for each machine of the job, in order, and 1,064 of them to a part. The byte is the time since that machine last answered anybody's ping, in units of 20 ms and
rounded up, or 255 for never or long ago. A pong counts only if it is from the job's original agent there, with no `roster_changed` and no Failures. A `silence_ms` of over 500 ages it by the excess.

While gossip is on, each agent asks 40 machines a second for their tables, and answers at most 80. It dates each entry by the answer's `job_age`, but no later than its own request, and keeps the later
of that and its own. For a machine that is no neighbour and has no link, an entry is as good as a lease until it is 4.2 s old. From 1.2 s on, the machine is pinged as well. A zombie's requests are ignored.

Until 1.5 s before gossip ends, suspicions and warnings are not passed on, unless their subject has departures or is not an original agent.

## Between a rank and its agent

An endpoint attaches with three packets on a local socket, which then stays open so that each side notices the other's end.

| From | Fields | Descriptors |
|---|---|---|
| agent | Version, its process id (for `PR_SET_PTRACER`), a nonce | |
| rank | Version, slot, whether it has outlived an agent, whether it has stopped receiving, its address under that one, the addresses of its guard page, arena, send pool and layout directory, the rank that its launcher gave it, its shared settings, a nonce, a proof | The channel, the arena, the send pool, `/proc/self/mem` and `/proc/self/maps` |
| agent | A refusal or none, whether this is a restart, the machine's layout of cores, its id and address, the EngineMap, a proof | A doorbell, the agent's process handle, the JobTable, the lending board, the command flag, the work bell, and two pipes for each courier that it is to have, up to eight. Each is the agent's own open file, for reading and writing. |

The **channel** holds two rings of 1 MB, the time that the rank has waited in the library, and for each side a pulse and a word that says it sleeps. The agent's may instead say that it is batching, and a rank then rings only when it begins to wait. A record starts on a cache
line with its length, which is stored last, so a rank that dies mid-write leaves no half record. The agent trusts nothing in
the channel, and ends the session of a rank that sends a malformed command. Each command with a `request` number gets exactly
one completion.

The last page of the **arena** is never allocated. A forked child sets its last byte to 1 before it opens an endpoint, and the parent's agent then heeds the locks of other users' agents on the arena's words.

The **send pool** is up to 64 MB more of shared memory. The `buffer` of a send or write may be the rank's address of a copy there, which stays until the completion. The agent reads that through its own mapping.

A `buffer` whose top two bits are 01 is a **packed address**, which stands for a strided or listed buffer. Bit 61 says that its blocks average 4 KB or more, the next 21 bits name an entry of the rank's layout directory, and the low 40 are
a position in the packed bytes. `src/wire/layout.hpp` has the directory's form. The agent reads it from the rank for each copy, and a malformed entry fails that copy. No layout crosses the network.

The channel has the rank's **home**, which is the cores that its launcher gave it, and whether its program has pinned a thread. Before the agent moves the rank, it writes there from which cores to which, so that the rank can go home if the agent dies.

The channel holds 16 **fuses**, each with a word that the kernel marks when the rank begins to die. The agent keeps the list of a write's pieces there, so that [the mark fails the write](bugs/security/write-reaches-a-process-with-a-reused-id.md).

The channel also holds each courier's **errand**: `lend` (vmsplice into the outward pipe) or `take` (readv from the inward one), an
address, a length, a checksum to be extended over the bytes moved, the call's result and the CPU time that it took, with the courier's thread id. `asked` and `answered` count errands, and each side sleeps on
the other's count. No errand is given, and nothing is put in the inward pipe, while the last is unanswered.
The address and the length are the call's iovec, and the courier sets the result to -2 before the call. The agent calls a `take` off by setting the length to 0, and then leaves the pipe alone while a call may be running.

It holds one **page request**: an address, a length, whether it is for writing, and whether the rank could fault those pages in. It is counted like an errand, and answered while the rank keeps it `open`.

`waiting_cores` has a bit for each core on which a thread of the rank is waiting in the library. The agent works on those cores first.
`loans` has a bit for each core that such a thread has given up, and says when it wants that back. The loan lasts while the rank's sleep word keeps its value. Bit 0 of that word says that a thread sleeps in the kernel, and so needs a futex call.

The **lending board** is memory that all ranks of an agent can read, and only the agent can write. It says whether cores are wanted, which core has the claim to poll and until when, until when the lanes count as busy, and what each core's polling thread is doing. A rank wakes that thread by a futex on its state.

| Command | Fields | Why |
|---|---|---|
| 1 `send` | request, peer, context, tag, immediate, buffer, protocol, synchronous, buffered, [count](#direct-connections) | A payload of up to 128 B follows too, unless the agent is behind. |
| 2 `receive`, 3 `receive_claimed` | | These go to the rank's own matcher, and are malformed in the ring. |
| 4 `cancel` | request, abandon | Recalls a send in one of MPI's contexts. With `abandon` it ends a fetch, and any waiting send, whose envelope goes out all the same, as a request to send whose fetch is refused. |
| 5 `access` | request, mode, peer, key, offset, buffer, operand, expected | |
| 6 `expose`, 7 `withdraw` | request, memory and rights; request, key | A withdrawal completes when no slice touches the region. |
| 8 `resolve` | request, address | Gives a 4-byte name for a 64-byte address. |
| 9 `enroll` | change, peer, context | Says whose loss fails that context's wildcards. `any_peer` is all ranks. The changes `enroll` and `dismiss` count groups, and `watch` opens links to the members that are no ranks. None is sent for a context of MPI's communicators. |
| 10 `acknowledge` | peer, further, serial, give up | The serial keeps an old acknowledgement from covering a new loss. An `echo` answers it. Until then the library merges the next ones, if they continue its run. |
| 11 `statistics` | request, buffer | |
| 12 `stop_receiving`, 13 `leave` | none; `flush_failed`, `flush_ms`, request | Two steps, so that endpoints which flush at each other can't wait for ever. The flush between them counts towards the leave's deadline. |
| 14 `close_contexts` | first, last, value | Closes private contexts at the endpoint itself. It needs no request, and the library repeats it to each new agent. |
| 15 `break_groups` | further blocks, fingerprint, first, culprit, contexts | The groups with that fingerprint have lost a member, in the contexts from `first` that have a bit in `contexts`, and in all those of so many further blocks of 64. Their envelopes are refused. It is repeated likewise, and comes before any `acknowledge` of that loss or return. An envelope that comes in a private context before its sender's return has been acknowledged is kept as a synchronous one. |
| 27 `flush` | `is_last` | A flush waits for the buffer-only sends so far, so the agent writes ACK requests. After the last, which is that of a slow leave, it refuses sends and accesses, and tells each linked machine that the endpoint is done sending. |

| Report | Fields | Why |
|---|---|---|
| 1 `completion` | request, cause, protocol, matched, peer, incarnation, tag, length, value, address, unplaced | `unplaced` bytes follow, for the rank to copy to `address`. If they lie there for 4 ms, or the ring is full, the agent sets `progress_wanted` and wakes the progress thread. |
| 2 `peer` | peer, further, change, cause, serial, incarnation, black hole, own absence, never heard | It comes before the completions that it fails. A loss is marked as coming of the endpoint's own absence if that was stopped, or if its agent has just woken from a pause of over 2 s and the peer's machine has not been ignoring challenges, nor its stream stalled. Collectives then blame the endpoint itself. `black_hole` adds to their messages that the path drops large packets. The return of a peer that is no rank is marked if no message of it has ever reached the endpoint. |
| 3 `acquaintance` | peer, incarnation | The incarnation that the endpoint starts out with, where the job's table implies another. It is no event. |
| 4 `vacancy` | peer | That further endpoint has left and is in no group, so the library forgets it. Without a slot, the name of that machine is free, which a new agent repeats. |

### The matcher's records

A rank that has no memory to read its reports sets a word of the channel. The agent then copies each `completion`, `payload`, `push` and `pull` that the full ring has no room for into a third ring, behind the position that it is going to have.

The rank matches, and the agent admits messages and decides who is lost. `src/wire/rank_protocol.hpp` has the fields of these records, which share the two rings with those above.

A `peer` report, an `acknowledge`, a `standing`, a `discard` and an `interruption` may speak for a **run**: their peer, and those in so many `further` slots. The library makes an event for each. Receives that follow an `acknowledge` wait for its `echo`.

A **ticket** names a send that waits: its source, its sequence number, and the agent's keyed hash of those, of the receiver and of the link's epoch. The agent keeps nothing for such a send, and ignores a ticket that is stale or another rank's.

| Notice | Says |
|---|---|
| 5 `arrival` | A message, with all of its payload or none. It says whether the sender waits, whether the payload is being collected, and whether it is a pick. |
| 6 `payload` | A collection has ended: with the payload, without it, or in a fetch. Each gets exactly one. A payload that a receive has matched is only **offered**, and a `release` ends its send. |
| 7 `recall` | The sender takes a message back. |
| 8 `news` | Begins or ends one round's news of peers. No receive starts in between. |
| 9 `standing` | What a receive that names the peer fails with, what wildcards fail with, and whether its messages are set aside. It replaces the last one. While a store of that peer has yet to land it is **withheld**, and those receives go on waiting. It also says whether the peer is done sending. |
| 10 `discard` | Drops a range of the peer's messages, for a fence, a successor or a peer that is given up. |
| 11 `orphan` | A leaver's messages stay receivable, whatever becomes of its successor. |
| 12 `interruption`, 13 `closed` | Close the private contexts in which a lost peer has messages, or one that a member has closed. |
| 14 `search` | A machine has begun or ceased to hold messages back, has made a pass, or has room for 1,024 more searches. |
| 15 `echo` | Answers an `echo` or an `acknowledge`, and says whether the rank is at its cap. |
| 16 `credit` | Senders wait, so the agent wants to hear when a count has reached a mark. |

| Command | Says |
|---|---|
| 16 `fetch` | A receive has matched a ticket. The agent moves the payload, and completes the request. |
| 17 `collect` | The rank has room for a payload that was declined, or it calls a collection off. |
| 18 `release` | Ends a ticket's send, with success if its payload came along and has been delivered. |
| 19 `verdict` | A pick is taken, or goes back. |
| 20 `search` | A search frame for a machine that holds messages back. At most 2,048 wait in its stream. |
| 21 `watch` | A receive waits for this peer, for the first time. The agent takes a lease, and tells of its leave. With `is_in_vain`, a peer that is done sending has nothing for a receive: the agent answers with `peer_left`, and does not report that peer lost to this endpoint before `drained`. |
| 22 `drained` | No message is left of a leaver that is no rank, so its name may be used again. Or nothing can be received any more of a peer that has given `peer_left` amid its leave, so its loss may be reported. |
| 23 `echo` | Asks for a notice behind the effects of all earlier commands, or at the next tick. |
| 24 `credit` | That mark is reached. |

Credit returns without a record. The channel has the matcher's counts of envelopes read, envelopes freed and bytes freed, which the agent reads when it runs short and at each tick, and forces into the possible range.
It also has a bit for each class of machines that a receive waits for, and a word which says that the rank lacks memory and is to count as being at its cap.

For each of 256 classes of tickets, the channel counts the matches of payloads that are being collected, and the collections that have let their sends succeed. Each side raises its count, and goes ahead only if it has read as many records as the other's count says.
Otherwise the agent asks for the payload again later, and the matcher leaves the message in its queue until the `payload` notice. So no send succeeds whose message a bad buffer has used up.

`src/wire/job_table.hpp` lays down what an agent inherits from whoever starts it and what the two tell each other, and `src/wire/trace.hpp` the file in which it
records transfers.

### Pair rings

`src/wire/pair_protocol.hpp` has one command and one notice, both named `pair`.

| Request or event | From, to | Means |
|---|---|---|
| `ring` | sender, agent | Asks for a ring of some capacity, and gives the sender's count of its `send` commands to that peer. |
| `granted`, `refused`; `opened` | agent, sender; agent, receiver | A packet with the ring's serial and its memory is on the socket by then. The sender also gets the receiver's channel, and maps it up to its first fuse for reading. The receiver also gets the sender's send pool. |
| `admitted` | agent, receiver | So many `send` commands of the pair have been passed on or have failed. The receiver copies the count into the ring, which the sender uses while that equals its own. |
| `wake`, `woken` | sender, agent, receiver | A record is in a ring that was armed, or a collective has published in its segment. At most one is unread for each ring, and one for all pairs without. |
| `revoked` | agent, receiver | The ring is to be sealed. |
| `closed` | receiver, agent, sender | It has been, and its share of the budgets is free. |
| `crowded` | agent, receiver | A ring can't grow. The receiver closes its largest idle one, if that is above the given capacity. |
| `push`; `pull` | agent, sender; agent, receiver | For a `fetch` that is marked as attended: the two are to copy the message through their ring. Each is given the transfer's serial, and its own request and buffer. |
| `copied`, `halt` | receiver, agent, sender | So many bytes are in place, and the ranks copy no more. The agent fetches the rest. A completion of its request ends either's part too. |

A ring (`src/wire/pair_ring.hpp`) starts with that count, a set of the private contexts in which the agent may refuse messages, whether the reader has mapped the writer's send pool, and the reader's position. A record takes whole cells of 256 B: a word, the context,
tag and immediate data, and the payload from byte 32. The word is 0, a mark for armed or sealed, or the payload's length plus 1, and the writer sets it by an exchange.
The kind follows the context.

| Kind | Payload | Notes |
|---|---|---|
| 0 `message` | Its bytes | |
| 1 `chunk` | A part of a transfer | Its serial and offset take the places of the tag and the immediate data. An empty one says that the sender has given up. |
| 2 `offer` | Its bytes | Either side decides it by a compare-and-swap on one word of the ring's start, to the record's end plus 1 for accepted, 2 for declined or 3 for withdrawn. |
| 3 `pooled_offer` | An offset in the writer's send pool, and a length | The same. The reader stores the record's end in another word once it has done with those bytes. |
| 4 `enquiry` | The same, of which only the length counts | Decided like an offer, but nothing is delivered. |
| 5 `read` | A key, an offset and a length, of 8 bytes each | Its tag is a serial. |
| 6 `data` | The bytes, or none for a refusal | Answers the read with that serial, in the opposite ring. |

## Direct connections

`src/wire/direct_protocol.hpp` has one command and one notice, both named `direct`. An endpoint knows a connection by one of its 32 **places**, each of which has two marks in the channel.

| Request or event | Means |
|---|---|
| `connect` | Asks for a connection to a peer. It has no answer unless it succeeds. |
| `opened` | A packet with the notice's serial and the connection is on the socket by then. |
| `passed` | The arrival before it had that count. The endpoint takes a direct message only once it has had the one before. |
| `closed` | From the agent: the marks are sealed. From the endpoint: it has repeated all that it kept, and the place is free. |

A `send` command to such a peer may have a count, with the place and whether it is a repeat. The first message of each direction does, and so does any that a direct one follows.
Each place also has a table in the channel with the last 256 commands that were given to the connection, from which the agent repeats those that are overdue. It carries out each count only once.
On the connection, each record is 48 bytes and its payload:

| Bytes | Field | Why |
|---|---|---|
| 4, 4 | `checksum`, `payload_checksum` | CRC-32C of the other 44 bytes, and of the payload, whatever `ORRERY_CHECKSUM` says. The first starts from the sum of the writer's and the reader's incarnations, which starts from the connection's id. |
| 4 | `count` | The message's, or 0 if the record has none. |
| 4 | `acknowledged` | The speaker's matcher has every message up to this count. |
| 4 | `declined` | The last message that the speaker wants through the agents instead. |
| 2 | `wants_answer` | If 0, the acknowledgement may wait for a reply or a tick. |
| 2 | `kind` | 0 a message, 1 one that only a waiting receive may take, and 2 `read` and 3 `data` as in a pair ring. Those two have no counts. |
| 4, 4, 8, 8 | `length`, `context`, `tag`, `immediate` | As in an envelope. |

## Between an agent and its successor

Unless an agent's death stops the job, its launcher keeps a memory file, the **ledger**, and hands it to each agent that it starts. An agent writes a line before it acts on it.
A line has 128 bytes: kind (1), state (1), life (2), machine and slot (2 each), incarnation (8), a card (48), a process id (4), a machine or alias (2), a tenure's first generation (2), its `seated_at` (8), whether a leaver's successor is due (1), whether a rank has died in this slot of this machine (1), whether its endpoint has stopped receiving (1), 1 unused byte, for how many further slots the same goes (2), 2 unused bytes, the last incarnation to die there (8), its seniority or that of another machine's leaver (16), and 16 unused bytes.

| Kind | Says |
|---|---|
| 0 `blank` | Nothing. If it was the line of a machine of another job, that name is free again. |
| 1 `start` | The card of an agent that has had this ledger. A heartbeat from another job that is meant for it is answered by its successor. |
| 2 `machine` | The latest card of a machine, and the agent's number for it. |
| 3 `member` | An endpoint of this machine that has attached, left or died, or one of another machine that is not as the JobTable implies. Further endpoints in consecutive slots share a line if they are alike. A line that lies within the range of another says the same, and is ignored. |
| 4 `alias` | The agent's number for one tenure of a machine's slots. |

An agent that can't write a line seals the file, and then none takes its place.

## Between launchers

After a handshake with the purpose `meeting`, a launcher sends machine 0 its card, its number of ranks and the most engines that it may have, and gets the JobTable
back. Later messages carry PMIx fences, suspected MPI singletons, MPI's published names, failures with their times, the order to stop, the news that a machine has finished or has rejoined, the verdict, and a goodbye
(`src/launch/link.hpp`). None starts a process.

Each side sends a pulse first on every connection, after each message that it receives, and twice a second. It has the number of the speaker's next message, how many
it has received, and its clock. Messages are kept until they are acknowledged, and repeated on the next connection. The Greeting names the link in the dialler's
incarnation, and counts its connections in the Hello. After a reset, or 1.1 s of silence, a launcher begins a dial every 0.2 s until one succeeds. The link ends with an orderly close, 3.5 to 4 s after
a reset that no connection follows, or after 15 s of silence, which is counted in the listener's own pulses.

## Within a team

A [team](../docs/recovery.md)'s processes send ordinary messages. Those of its protocol are in the context 0x7fab0004 of the job's endpoints, as `src/team/protocol/messages.hpp` defines them and `codec.cpp` encodes them: as words of 32 bits, a list column by column, and all of it as runs of equal steps (`squeeze.hpp`). Only an accept carries the next view, less the words of the present one. A decide names its ballot. While a machine is idle, `Paces` go up the participants' tree and `Alert` comes down. A speaker reads its machine's pace from its channel's `PacePage`.
Shards are in the context 0x7fab0005 of each generation's endpoints, `agree` and `wants_save` use 0x7fab0006, and the collectives that write the checkpoint folder 0x7fab0008. Receives in 0x7fab0007 tell `orrery status` of recoveries and of spares, as `src/wire/team_recovery.hpp` says. Under `rerun`, which a launcher's `Join` declares, the launchers' stewards are a team whose ranks allgather a `RollEntry` (`src/launch/rerun/roll.hpp`). `orrery::abort` sends an `AbortNote` to its launcher's local socket. A rank sends a `TeamNote` to its launcher's local socket when it makes its team and first hears from the others, and when the team has recovered or ended. Launchers pass the team's fate on as `TeamNews`, through the hub and through their agents.

## Who owns a buffer

A buffer is Orrery's from the post to the completion, whether that is a success, a failure or a cancellation. What matters is
what a completion waits for.

| Memory | Who may touch it meanwhile | The completion waits for |
|---|---|---|
| A send's or write's buffer | The control thread and copy workers read it, perhaps twice. Even after a copy went into the ring, as the receiver may decline it. | The acknowledgement or finish, or the loss of the peer; then for every slice that was given to a lane. Lent pages are read by the kernel too, until they land. |
| A buffer-only send's | Nobody. The library has its own copy. | Nothing. |
| A receive's or read's | The control thread, copy workers, the courier, and whichever thread of the rank takes reports. Its contents are undefined. | Every slice to have landed or been refused, or its lane to be closed; then for a payload in the ring to be placed. |
| A region | The agent, for whoever has the key, from `expose` until `withdraw` returns. The owner may use it too. | Slices in flight. New accesses fail at once. |
| An unexpected payload | The matcher's own copy, within the rank's budget. | |
| Unacknowledged frames | The sending agent's own copy, within a window. | |

Four rules close the remaining gaps. A copy worker disarms the errand and leaves the courier's pipe empty, so a late `take` gets nothing.
A sum that the courier has begun can't be disarmed, so the library completes that request only after it, or after 50 ms if the request has failed.
Closing a lane waits out a worker's turn, so no copy outlives its connection. And a rank fails
its requests for a silent agent only after killing it, seeing it exit and joining its own courier, since either could wake inside a copy.

## The messages of collectives

They are ordinary messages in the group's context plus 2^31. `src/core/collective/signature.hpp` defines both fields.

| Field | Bits, from the top |
|---|---|
| Tag | 56 of the group's fingerprint, 6 of the collective's kind, which receives ignore, and 2 of the stream |
| Immediate | 4 of the kind, 1 for blocks that vary, 19 of the root (in an allreduce 10 of zero, 1 that says that floating-point modes differ, and 8 of the sender's modes), 8 of the element and reduction, and a digest of 32 of the lengths |

## The rules in detail

[The manual](../docs/wire.md) keeps only the outline of this. The figures are those of wire version 18.

### Names

A **card** names one start of one agent. All starts of one machine are in an order that every machine agrees on, and a machine only ever moves up that order. That spares a restart the wait for the old lease, and keeps a zombie out.
The order rests on the **job's age,** which is the longest that any machine has counted on its monotonic clock, so it needs no disk and no common clock.

An endpoint is a **slot** on a machine. Its **generation** counts the processes that had the slot before, and its **life** counts stops as well as restarts. A frame for another life is refused, so nothing reaches an endpoint that its sender has given up.
The slot of a further endpoint that has left may be given out again. Such a new **tenure** is nobody's successor.

Where an agent has several engines, each is a machine of its own on the wire, at a port of its own (`engine_map.hpp`). Launchers list whole machines.

### The handshake

Every connection and datagram carries a **proof** of the job's secret: keyed BLAKE2b over a phrase that names its purpose, and over the bytes concerned. After the handshake a connection is neither encrypted nor authenticated ([security.md](../docs/security.md)).

- Both sides give a fresh nonce, so a recording is useless. The dialler checks the acceptor's proof before it says who it is.
- That proof covers a **binding,** which doesn't travel: the acceptor's address, and its incarnation or the dialler's address. So an impostor can't pass on a member's answer.
- The first message's length and first 8 bytes are the same in every version. The acceptor answers even a wrong version, so that the dialler can name both.
- Only the agent with the lower incarnation dials a control connection, so two never race. The other asks for it in a heartbeat.
- A **knock** is a handshake in one segment of full size, which only shows that a path is open.

### The control stream

A stream is frames, back to back. A **position** counts its bytes, and never starts again. The writer keeps bytes until they are acknowledged, and a new connection resumes where the reader was, so a reset loses and repeats nothing.
A **sequence number** names an envelope or an access by the position just past it, and quoting one acknowledges all that came before.

    eager                   rendezvous                     declined                  small read
    envelope, bytes -->     envelope -->                   envelope, bytes -->       access -->
    <-- acknowledgement     <-- acknowledgement            <-- NACK                  <-- finish, bytes
                               (the receive matches)          (the receive matches)
                            <-- fetch, fetch, ...          <-- fetch
                            slices, on lanes ==>           data, bytes -->
                            <-- finish                     <-- finish

A large write is a rendezvous that starts with an access. A large read is only fetches and slices.

- **Order.** Eager messages and requests to send are the same frame in the same stream, and that alone keeps them in order. News of an endpoint's end is in the stream too, behind all that it sent.
- **Effect.** All up to an acknowledged position has taken effect, unless a NACK or a finish has said otherwise. A NACK that declines or holds an envelope comes before any acknowledgement that covers it.
- **Epochs.** A link's epoch rises when either side gives the other up, and hearing a higher one ends one's own. Messages past the last acknowledgement that their sender saw are then dropped, as it has reported them failed. A malformed frame ends the epoch, and harms no other link.
- **Rosters.** Each epoch starts with the state of the speaker's endpoints. Nothing is addressed to a machine before that has come, so every frame names a life that its sender has heard of.
- **Nothing large is sent unasked.** The receiver fetches slice by slice. A slice's number is never used twice, so a late one can't land in another transfer. The source keeps no state, so a lost slice is just asked for again.
- **Lent pages.** A source lends its pages to the kernel only if the receiver will confirm the transfer. The confirmation is refused if the send has ended, as the pages may have been reused on their way.
- **Keys are random,** and mean nothing to a successor. Addresses never travel. A fetch tells how far its transfer reaches, so one that is out of bounds fails before any byte is written.
- **Flow control is by receiving endpoint,** so one flooded rank stops no other. At its cap on envelopes, the receiver sends its receives' patterns, and the sender picks the oldest message that each accepts ([flow-control.md](keeping-the-deadline.md#flow-control-in-detail)).

A control stream, launchers' messages and an agent's replies travel in **records,** each checked before any of it is used. A stream's checksums start from its handshake's nonces and count the records, so that none can be lost, repeated or taken from another stream.
A bad one breaks the connection, and the ordinary resumption repairs the damage.

### Bulk lanes

The source of the bytes dials. A lane carries slices one way, in any order, and never sees a tag.

- A slice's header has a checksum of its own, so that a damaged one chooses no buffer. A slice that nobody expects is thrown away, and one with the wrong remote key breaks the lane.
- A slice whose source turns out to be unreadable is padded to its end, and its trailer says so. A write's slice is held back until that trailer has come, so no padding reaches a region.
- Lanes belong to one control connection. If any breaks, all are closed, and the missing slices are fetched again.
- Under [verbs](../docs/verbs.md) a lane is a queue pair, and the target reads what the source offers. So no peer holds a key that writes.

### Heartbeats

Liveness has its own datagrams, because TCP backs off after a cut for longer than a lease can wait. A heartbeat may be lost, repeated or replayed, and says nothing that does harm when it is old.

- A lease runs from the stamp that a pong echoes, so it proves both directions, and a delayed pong gains nothing. A new card is believed only once it has echoed a fresh challenge.
- A pong lists the endpoints that have lately died or stopped. The stream brings the same news in its order. If that doesn't come in time, the receiver **evicts** the endpoint, and refuses its later frames.
- A **notice** only ever asks a machine to look for itself. Nobody is given up on another's word. An overdue one with no hops left, from an engine of the same agent, asks for a look at all engines of its subject.
- In a large job under many failures, agents **gossip** tables of when each machine last answered anybody. For a machine that is no neighbour and has no link, a fresh entry is as good as a lease.
- Heartbeats also spread the order to stop, a team's fate, and how many machines have finished. Agents exit when that is all of them.

[failures.md](../docs/failures.md) has the timing.

### Between a rank and its agent

An endpoint attaches on a local socket, which then stays open so that each side notices the other's end. The two share a **channel** with a ring each way.

- A record's length is stored last, so a rank that dies mid-write leaves no half record.
- The agent trusts nothing in the channel, and ends the session of a rank that sends a malformed command. Each command with a request number gets exactly one completion.
- News of a peer comes before the completions that it fails. An acknowledgement quotes the news's serial, so an old one can't cover a new loss.
- The rank matches, and the agent admits messages and decides who is lost. A **ticket** names a send that waits, under the agent's keyed hash. So the agent keeps nothing for such a send, and ignores a ticket that is stale or another rank's.
- Credit returns through counts in the channel, which the agent forces into the possible range.
- A strided buffer has a **packed address** (`layout.hpp`). The agent reads its layout from the rank for each copy, and no layout crosses the network.

### Between an agent and its successor

Unless an agent's death stops the job, its launcher keeps a memory file, the **ledger** (`ledger.hpp`), and hands it to each agent that it starts. It has a line for each machine and endpoint that is not as the job's table implies.
An agent writes a line before it acts on it. One that can't seals the file, and then none takes its place.

### Between launchers

Each launcher sends machine 0 its card and its number of ranks, and gets the job's table back. Later messages carry PMIx fences, failures, the order to stop and the verdict. None starts a process.
Messages are kept until they are acknowledged, and repeated on the next connection.

### The messages of collectives

They are ordinary messages in the group's context plus 2^31. The tag has the group's fingerprint, and the immediate data a digest of the call's arguments, by which members notice that they disagree (`src/core/collective/signature.hpp`).

### Who owns a buffer

A buffer is Orrery's from the post to the completion, whether that is a success, a failure or a cancellation. What matters is
what a completion waits for.

| Memory | Who may touch it meanwhile | The completion waits for |
|---|---|---|
| A send's or write's buffer | The control thread and copy workers read it, perhaps twice. Even after a copy went into the ring, as the receiver may decline it. | The acknowledgement or finish, or the loss of the peer; then for every slice that was given to a lane. Lent pages are read by the kernel too, until they land. |
| A buffer-only send's | Nobody. The library has its own copy. | Nothing. |
| A receive's or read's | The control thread, copy workers, the courier, and whichever thread of the rank takes reports. Its contents are undefined. | Every slice to have landed or been refused, or its lane to be closed; then for a payload in the ring to be placed. |
| A region | The agent, for whoever has the key, from `expose` until `withdraw` returns. The owner may use it too. | Slices in flight. New accesses fail at once. |
| An unexpected payload | The matcher's own copy, within the rank's budget. | |
| Unacknowledged frames | The sending agent's own copy, within a window. | |

Four rules close the remaining gaps. A copy worker disarms the errand and leaves the courier's pipe empty, so a late `take` gets nothing.
A sum that the courier has begun can't be disarmed, so the library completes that request only after it, or after 50 ms if the request has failed.
Closing a lane waits out a worker's turn, so no copy outlives its connection. And a rank fails
its requests for a silent agent only after killing it, seeing it exit and joining its own courier, since either could wake inside a copy.

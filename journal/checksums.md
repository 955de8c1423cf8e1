# An end-to-end checksum

**The problem.** TCP's 16 bits let some damage through, and see none that happens in the card. An agent that flips a bit in one
read out of 40 shows the result: within the first rounds a receive succeeds with wrong bytes (`Checksum.WithoutItDamageReachesTheApplication`).
The rule set beforehand was that a checksum becomes the default if it costs Larkspur less than 1%.

**Where to put it.** Only the last option was built. The others fell to the reasons given.

- **A field in each frame and slice trailer.** The obvious one, and the first plan. But a damaged kind or length is used before
  the field is found, every frame grows when the checksum is off, and a slice has already landed when its trailer fails. For a
  receive that is harmless. For a remote write, it leaves garbage in a region that its owner may be reading.
- **Summing the rank's memory in place,** to keep the path without a staging copy. A region may change while it is read, which the
  contract allows. The sum would then differ from the bytes sent, again on each retry, and a sound link would be given up.
- **A keyed code, to stop tampering as well.** Without encryption it is half a defence, and a tunnel gives both halves.
- **Records under the protocol (chosen).** A connection carries records with a length, its complement, and an XXH3 seeded with the
  record's number. Nothing is used before its record has passed. A mismatch breaks the connection, and the core already resumes
  streams and asks for slices again after a reset, so it didn't change by a line. With the setting off, the wire is the same as
  before, and the price is a test of a null pointer for each read and write of a control socket.

The complement is there because a damaged length would otherwise leave the reader waiting until the link's stall timer fires.

**The cost.** `ORRERY_CHECKSUM=on orrery bench larkspur --steps 5 --cores-per-machine 8 --bind none`, four runs each, alternating.
Agents don't poll in this setting, so their CPU time is work. Each run verified 11.9 GB. The host was heavily loaded, and step
times (0.9 to 9 s) said nothing.

| CPU seconds of the three agents | User | System | Together |
|---|---|---|---|
| Off | 1.4 to 2.6 | 13.9 to 14.4 | 16.0 (15.8 to 16.5) |
| On | 2.6 to 2.9 | 15.1 to 15.6 | 18.2 (18.0 to 18.4) |

That is 13% more for the agents. Beside the ranks' 58 s of compute in those steps, it is about 3% of the job's CPU time. The guess
had been that the hash would be all of it, but more than half is system time. That was not traced. The likely causes are a second
read for each record, and a buffer for each lane that is colder than one for each thread. Memory from the allocator also loses its
path without staging, which these runs don't include.

**On a quiet machine.** The guess was that spare cores would hide that cost. They don't. `orrery bench larkspur --steps 15` in the reference
setting, at 53f96fc on a quiet 32-core virtual machine (AMD EPYC), two alternating runs each:

| | Step ratio, p50 | Added to the step, p50, ms | Added to the worst step, ms |
|---|---|---|---|
| Default | 1.014, 1.015 | 6.1, 6.5 | 17, 11 |
| `ORRERY_CHECKSUM=on` | 1.200, 1.183 | 88, 78 | 152, 193 |
| `ORRERY_COURIERS=off` | 1.192, 1.168 | 81, 68 | 150, 163 |

Lanes with checksums do without couriers, and the last row shows that this accounts for most of the loss.

**So it was off by default.** It lengthened the median step by about 17%, where the rule allowed 1%.

**That rule was wrong.** Promise 1 says "exactly the bytes sent", Larkspur moves 250 GB in a step, and a wrong answer is no price for speed. The checksum is now the
default. A walk through every socket that leads to another machine found three more holes, which the setting had never covered:

- **The launchers' links** carry the job's table, PMIx fences and exit statuses. A flipped bit changed a status or a fence's data in silence. Each message is now a
  record, and a bad one resets the connection, which the link already survives (`Links.AMessageThatIsDamagedInAnyByteIsNotHeardAndComesAgain`).
- **An agent's table and snapshot,** which a machine that rejoins and `orrery status` ask for. They are a record too, and are asked for again.
- **A damaged handshake** gave no wrong bytes, but a launcher took it for a wrong secret and ended. It now gives up after four
  (`RealMachines.ARejoinAsksAgainAfterADamagedAnswerOrTable`).

Datagrams and greetings were covered already, by the proof of the secret.

# A team's eighth generation links every two machines

**How it showed.** In the eighth generation of a team on over 64 machines, every machine links to every other, all at once and in the midst of a recovery. Each fault costs up to two generations, so a job of weeks gets there after four. Among 500 machines that is 125,000 handshakes.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** Each generation opens a new endpoint, and each gets a new slot until 65,535 are used. The news told of leaves with a bit for each slot, and so covered only the first eight slots for each rank. A group with a later member wanted a link to its machine.

The links had also crept up before that, for two reasons. A sweep that is not answered in 100 ms asks through relays, and it chose those among all ranks. And a member whose barrier a revocation has broken told every other, in a group of up to 128.
The relays were the first guess. With only those mended, a machine still had 52 to 64 links after ten generations, and 68 after forty.

**Fix.** The news tells of further endpoints in runs of slots, with the latest tenure that has ended there. That takes one or two notices for a team of any age. A slot that has missed some tenures catches up with its neighbours when it is used again, so the runs stay few.
The notices go before each suspicion, so a machine whose runs are too many asks for links instead. Without a link nobody would ever count a leaver as gone, so the news is believed after 6 to 12 s, when the leaver's last messages can no longer be on their way.
A sweep's first three retries use relays on four machines, and each further one doubles that.

**A fix that was undone.** A group of up to 128 on over 64 machines was also made to tell of a failure as a large one does, and the case then held with 20 to 29 links. That was undone. It failed `Topology.AFarewellReachesEveryoneWhoCouldBeWaiting`, and an independent check, by a model, showed why that matters: on 66 machines, a gather's member waited 7.7 s for its error, until the others entered. Without that part, a machine has 68 links by the ninth generation. Larger teams don't take that path.
Members of a large group now [pass farewells on](../collectives/large-gather-fails-late-at-an-early-member.md) without entering. That does not make the change safe, as small groups would then get [what remains of that bug](../collectives/large-gather-fails-late-before-most-have-its-group.md).

**The rest of the fix.** A generation's endpoint knows that all members leave once one has left or is lost. So in a small group, only a member whose own failure it is still tells the others. Other endpoints tell as before.
With that alone, the links crept from 18 to 56 in forty generations: a member whose own endpoint had begun to leave took that for its own failure. Without those farewells too, they go from 18 to 21.

Using a leaver's slot again at once was argued, and not built. Each tenure takes a name at every agent, and 500 machines would use up the names in 130 rounds of their slots.

**Cost.** A new kind of notice. In a job of over 64 machines, the death of any further endpoint now links its machine to all others, as a rank's does.

**Test.** The case of this name, and `LargeJob.*`. One of those tests demanded a link for the ninth slot, and now demands that there is none until the endpoint dies.

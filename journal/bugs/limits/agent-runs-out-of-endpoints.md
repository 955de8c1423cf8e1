# An agent ran out of endpoints

**How it showed.** After 65,535 endpoints had been opened and closed on a machine, every further `Endpoint::open` there failed. The same cause showed in `tests/promises`: on a machine that had rejoined, a
new endpoint was reported as the successor of whoever had had its slot, and operations with it failed with `peer_returned`.

**Found by.** The audit of 99c9612.

**Cause.** A rank's name for a peer was its machine and slot. So no slot could go to a second endpoint without that being taken for the first.

**Fix.** A slot has tenures, told apart by the launcher's seat and by the generation. From the second on, an agent names the tenant with an alias in place of the machine, and translates names where
commands come in and reports go out. When a new tenure begins, the last tenant's messages, its loss and its memberships move to a record of their own, so its name goes on meaning it alone. With that, a
machine that has used all its slots gives out those of leavers again, in turn. Aliases are in [the ledger](../../the-ledger.md).

A fence in the library, which refused old members once their slot was filled, was tried first (9188189). It left the false event, and a leaver's messages could go to a receive that named the newcomer.

**Cost.** Generations from 32,768 up mark reuse, so one agent takes half as many restarts of a rank as before. An address that overtakes the news of its slot's last leave is refused with `try_again`.
The slots of endpoints that died are still not used again.

**The case was slow.** It took about 200 s, which is its limit. Each open and close made the agent walk all the seats that it had ever had, several times, so the work grew with the square of their number.
`Endpoints` now lists the seats that are filled. The unmapper also made 1,024 calls for each arena, a quarter of all the CPU time, and now makes one if the agent has few page tables.

**Test.** `Aliases.*`, and the case. The simulation's checks now look for a further endpoint under its own launcher, not under the machine's latest.

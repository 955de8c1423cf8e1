# Agents grow with every generation of a team

**How it showed.** Every agent keeps some 550 B for each endpoint that any machine of the job has ever had, and a team opens one for each rank in each generation. Among 4,000 ranks that would be 2 MB a generation at each agent, for good. The rosters that each new link carries grow too.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** A leaver's slot is used again only after 65,535. Until then it kept its `Member`, its seat, its line in the ledger and that line's copy. A profile of the heap found three more: the sender's line to each slot, the leavers' last words, and a place for each session that there had ever been.

**Fix.** Consecutive slots that have come to the same are kept as one run: in the directory, among the seats, in the ledger and in a roster. A record is unfolded again when it is looked up, so nothing is forgotten and no rule has changed. The ledger's lines are split and joined in an order that a death between any two writes leaves readable.
Idle lines and ended sessions go. Last words only improve an error's name, so those of the latest leavers are kept. With only the runs, the agent still grew by 1,060 KB.

**Cost.** A member frame has two more bytes. A peer past its machine's first 64 slots is looked up in a hash table, and its line, past 256, in a tree. A change to a further endpoint takes up to six writes to the ledger, instead of one.

**Test.** The case of this name, `SlotTable.*`, `LedgerLines.*` and `Leavers.*`.

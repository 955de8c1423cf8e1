# Agents grow with every generation of a team

**How it showed.** Every agent keeps some 550 B for each endpoint that any machine of the job has ever had, and a team opens one for each rank in each generation. Among 4,000 ranks that would be 2 MB a generation at each agent, for good. The rosters that each new link carries grow too.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** A leaver's slot is used again only after 65,535. Until then it keeps its `Member`, its line in the ledger's file and that line's copy in `Ledger::written_`, at every agent that has heard of it. This is from reading, and the heap was not profiled.

**Fix.** None has been tried. The finder's idea: Keep runs of leavers as ranges, in the directory, the ledger and the roster, once no group or message names them.

**Test.** The case of this name, which is marked as open.

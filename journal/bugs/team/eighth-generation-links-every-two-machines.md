# A team's eighth generation links every two machines

**How it showed.** In the eighth generation of a team on over 64 machines, every machine links to every other, all at once and in the midst of a recovery. Each fault costs up to two generations, so a job of weeks gets there after four. Among 500 machines that is 125,000 handshakes.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** Each generation opens a new endpoint, and `RankLifecycle::seat` gives each a new slot until 65,535 are used. `Directory::announced_slots` covers only the first eight for each rank, so `Watches::watch_members` then wants a link to every member's machine.

**Fix.** None has been tried. The finder's idea: Let the news cover the endpoints that are open, whatever their slots, or use a leaver's slot again at once. Or have a generation's group not watch its members, as the team's own endpoint revokes it at a loss.

**Test.** The case of this name, which is marked as open.

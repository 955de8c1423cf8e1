# Forked child hangs when it destroys a team

**How it showed.** A rank of a team forks. The child uses no handle, and returns from main. It never ends, so a parent that waits for it hangs too.

**Found by.** The independent test of teams, by a model.

**Likely cause.** ~Generation and ~Team (src/team/team.cpp) call Driver::revoke and Driver::stop, which know nothing of forks. They take a mutex and signal a condition that the team's thread was using, join that thread, and destroy the condition, though the thread does not exist in the child.

**Fix.** None has been tried. The finder's idea: Give the Driver a ForkGuard, and leave it alone and undestroyed in a child, as Session::disown does. orrery_team_free and orrery_generation_free go the same way.

**Test.** The case of this name, which is marked as open.

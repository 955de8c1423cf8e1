# A real machine's stopped launcher process hangs a finished job

**How it showed.** The process `orrery-machine` of real machine 1 is stopped while a team works. The team finishes, and all its ranks exit with 0. Nobody continues that process, and the launchers of all three machines hang. On machine 0 it is continued after 5 s.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** src/launch/machine_team.cpp: away from the hub, `keep_waking_stragglers` runs in the machine's own process, and its coordinator hears nothing of the team. Its agent goes on with its heartbeats, and is never told to finish, so the other agents wait for it, though the hub has given the machine up.

**Fix.** Under `recover`, the coordinator of a machine without the hub continues that one process within 5 s of any stop. It can't wait for the team's end, of which only the stopped process would hear.

**Cost.** One look at `/proc` every 5 s. Under `recover`, that process can't be kept stopped, except by a debugger.

**Test.** The case of this name, which fails without the fix.

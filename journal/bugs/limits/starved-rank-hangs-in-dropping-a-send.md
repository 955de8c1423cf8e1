# A starved rank hung in dropping a new send

**How it showed.** A rank has spent its reserve. `send(...).wait(300ms)` of an empty message then never returns, as the drop of its request hangs. Nor does `statistics()`. The thread that would have freed memory is the one that hangs.

**Found by.** The independent test of the last fixes to teams and to matching without memory, by a model.

**Cause.** Session::bring_to_end in src/rank/session/session_commands.cpp waits without a limit for the agent's answer, which is in the ring that a starved ReportReader leaves unread. `do_without_notices` ends only receives and probes.

**Fix.** While the reader starves, a new send, access or call for statistics fails with `system`. [The drop of an earlier send](starved-rank-hangs-in-dropping-an-earlier-send.md) still hangs.

**Cost.** One load for each post. A starved rank can't send until it has memory again.

**Test.** The case of this name.

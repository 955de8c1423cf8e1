# Errors are late with thousands of waiting groups

**How it showed.** A rank has a collective waiting in each of thousands of groups, and a member is lost. The time until its first error grows with the square of their number: after a machine froze it was 3.9 s with 5,000 groups, 7.8 s with 12,000 and 25 s with 25,000. As many collectives in one group fail at once.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/rank/session/session_commands.cpp, `Session::close_context`: each collective that fails closes its context, and that calls `note_disturbance`, whose `TaskQueue::wake_all` walks every open task under the lock. The waiting thread runs all due tasks before it looks at its own request.

**Fix.** None has been tried. The finder's idea: Let a closing wake only that context's tasks, or set a flag that `advance_due_tasks` turns into one walk. `take_peer_report` does the same for each event, of which a rank that is cut off gets thousands.

**Test.** The case of this name, which is marked as open.

# A cut hides a leaver's successor

**How it showed.** A rank left, and its machine was cut off. Its process then exited with a failure, and was restarted. A wildcard beyond the cut waited for the successor until the cut healed.

**Found by.** The developer, while fixing a related bug.

**Cause.** The peers know only that the rank has left. Its launcher announces the restart behind the cut.

**Fix.** None is possible while both promises stand. Take a second job whose rank leaves, ends well, and has its machine switched off at the moment of the cut. The peers get exactly the same
bytes in both. Promise 1 forbids their wildcards to fail in the second, and promise 4 demands it in the first. The gap could be shortened only by holding the news of a leave
until the process has exited, and then a leave that has returned would not survive the machine's being switched off.

**Cost.** The successor's own operations fail in time, so it knows. The simulation's checks excuse the peers, unless they were in touch with its machine for 0.5 s after the restart.
They don't where two leavers came in one roster, so that the application knows only the first. Such a seed fails, and names this case, if the agent has heard of the second leave and
can't have heard of the restart. One in 60,000 of `--leavers` has done so: 8608930.

**Test.** `tests/cases/cut-hides-a-leavers-successor`, which is marked as open.

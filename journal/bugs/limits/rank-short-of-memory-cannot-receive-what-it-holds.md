# A rank that was short of memory could not receive what it held

**How it showed.** A rank has used over a third of its reserve. Its receives and probes then fail with `system`, even those whose messages it has long held. So it can't take the messages that fill its reserve.

**Found by.** The independent test of the last fixes to teams and to matching without memory, by a model.

**Cause.** Session::admit_and_submit in src/rank/session/session_posts.hpp calls `has_memory_for(command)` before `submit` has filled in `command.source`. So it looks for a message of the default source.

**Fix.** The source is filled in before that check.

**Cost.** One more look-up of the peer for each receive, which was not measured.

**Test.** The case of this name.

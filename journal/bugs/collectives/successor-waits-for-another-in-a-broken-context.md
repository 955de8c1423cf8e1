# Successor waits for another in a broken context

**How it showed.** Two ranks of a machine are restarted, as when it reboots, and a collective fails at the survivors. One successor then starts a collective in that context. It waits with no error for as long as the other successor stays out, though live members know that the context is broken.

**Found by.** The independent test of a record against every promise, by a model.

**Likely cause.** From reading only. FailureHandler::ask_now_and_then (src/rank/collective/failure_handler.cpp) asks just the partner that it waits for. That is a successor too, whose context is open, and who asks nobody unless it enters. The survivors' farewells (close_collectives) went to the predecessors.

**Fix.** None has been tried. The finder's idea: Let a member that keeps waiting ask the other members in turn, or repeat the farewell to a successor when its return is acknowledged.

**Test.** The case of this name, which is marked as open.

# Leave drops the last step of a collective

**How it showed.** A member's allreduce succeeds, and so does its leave, but its last message is never delivered. Its partner, which a debugger has held for 4 s, then fails in that allreduce with "the peer left". It takes a step of up to 16 KB on a direct connection, and a partner whose budget for unexpected messages has just filled.

**Found by.** The independent check of the core's promises, by a model.

**Likely cause.** `RequestSlots::send` (src/rank/collective/request_slots.cpp) counts a step as done once it is written to a direct connection. If it is then repeated through the agents and its payload is declined, the bytes stay with the sender. `Session::leave` (src/rank/session/session.cpp) waits only 3 s for such steps and then cancels them, and `Session::finish` ignores the outcome of an `Owner::step`.

**Fix.** None has been tried. The finder's idea: Treat those steps as buffer-only sends: wait for them as long as their receiver lives, and fail the leave if one is lost.

**Test.** The case of this name, which is marked as open.

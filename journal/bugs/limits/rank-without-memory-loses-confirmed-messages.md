# Rank without memory loses confirmed messages

**How it showed.** A rank is out of memory for a moment, as under `ulimit -v`, and makes no call meanwhile. Once 2 MB of unexpected messages have come, a quarter of its budget, all are destroyed, though their sends have succeeded. Its peers get `peer_died` and it gets `agent_lost`, though neither it nor its agent has died. If the library's threads have no heap of their own yet, the rank then also aborts on an uncaught std::bad_alloc.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/rank/session/report_reader.cpp, `ReportReader::give_up`: if the matcher throws `bad_alloc`, the library ends it and hangs up on the agent. `PayloadStore` takes the budget of 8 MB from the heap only as it is used, after the agent has acknowledged, and src/base/reserve.cpp has just 2 MB for the whole process.

**Fix.** None has been tried. The finder's idea: Reserve the budget's addresses when the endpoint opens. Or leave arrivals in the ring, the pair rings and the connections while `reserve::is_low()`, so that the agent's credit holds the senders back. Envelopes and their views have the same limit. If the library must give up, the cause should be `system`. The abort is probably in `Watchdog::attach_again`, which catches nothing, and which the loss of an agent reaches too.

**Test.** The case of this name, which is marked as open.

# `stop_receiving` lapses while a new agent starts

**Promise.** orrery.hpp, `Endpoint::stop_receiving`: "Receives fail and messages are refused from then on".

**How it shows.** A rank calls `stop_receiving`, and its agent is killed three times. A peer keeps sending empty messages to it, and acknowledges each event at once. A few of those sends succeed, among tens of thousands that fail with `peer_left`.

**How often.** In 7 of 13 jobs on two machines, with 1 to 6 sends each, and in 1 of 4 on one machine. The host was busy. With the agent left alone, in none of 4.

**Not a regression.** It is what remains of [a new agent that forgot the call](new-agent-forgets-stop-receiving.md), which accepted every message.

**Cause.** Read from the code: the new agent announces the endpoint when it attaches. It learns that the endpoint has stopped receiving only from the first command, which `Session::adopt` writes afterwards. A peer that is quick to acknowledge gets a message in between.

**Found by.** A tester of the last fixes.

**Fix.** None yet. The request to attach could carry that state.

**Test.** `tests/cases/stop-receiving-lapses-while-a-new-agent-starts`, which is marked as open. It is a race, so a run can miss it.

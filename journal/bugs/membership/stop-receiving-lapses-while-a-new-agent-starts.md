# `stop_receiving` lapsed while a new agent started

**Promise.** orrery.hpp, `Endpoint::stop_receiving`: "Receives fail and messages are refused from then on".

**How it shows.** A rank calls `stop_receiving`, and its agent is killed three times. A peer keeps sending empty messages to it, and acknowledges each event at once. A few of those sends succeed, among tens of thousands that fail with `peer_left`.

**How often.** In 7 of 13 jobs on two machines, with 1 to 6 sends each, and in 1 of 4 on one machine. The host was busy. With the agent left alone, in none of 4.

**Not a regression.** It is what remains of [a new agent that forgot the call](new-agent-forgets-stop-receiving.md), which accepted every message.

**Cause.** Read from the code: the new agent announces the endpoint when it attaches. It learns that the endpoint has stopped receiving only from the first command, which `Session::adopt` writes afterwards. A peer that is quick to acknowledge gets a message in between.

**Found by.** A tester of the last fixes.

**Fix.** The request to attach carries that state. So does the ledger, since a rank that joins under the new agent can send to the endpoint before that has attached again.
The command is still repeated, for a call that comes after the request has left.

**Cost.** One byte of the request and one of each ledger line, both of which were unused.

**Test.** `tests/cases/stop-receiving-lapses-while-a-new-agent-starts`, which is a race that a run can miss, and the three tests of `Ledger` that have `StoppedReceiving` in their names.

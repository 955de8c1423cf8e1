# A rank that returned early hung the job behind a buffer-only send

**How it showed.** A rank makes a buffer-only send of 1 MB, meets an error of its own, and returns 1 from main, as the README's program does. Its peer is in a barrier, a broadcast or a receive that needs that rank, and would receive the block afterwards. Both wait for ever, and the job is never stopped. The program has no deadlock without the error.

**Found by.** The independent test of a user's particle code, by a model.

**Cause.** The leave waited for the block's receive before its farewell, and only the farewell would have ended the peer's earlier wait.

**Why the checks missed it.** The tests had peers that wait to send to a leaver, which its refusal of messages ends. They lacked one that waits to receive.

**Fix.** After 0.2 s, the leave tells its agent that it has made its last send. The agent passes that on to each machine as `done_sending`, behind all the leaver's envelopes. Receives that name it and have no match then fail with `peer_left`, and what it sent stays receivable.
A wildcard still waits, and so does a machine that holds one of its messages back at the cap on envelopes.

**Cost.** A new state in the member frame, and a field in the flush command. After those 0.2 s, the sends and accesses of the leaver's other threads fail with `closed`.

**Test.** The case of this name, and `LastSend`.

# Holding a burst for one write

**Decision.** An endpoint whose bursts end in a wait holds their later messages, and writes each peer's in one call. A message that the window has no room for is held too.
[The data path](../docs/data-path.md#direct-connections) has the rules, and [brief loans](brief-loans.md#measurements) the figures.

## The problem

A [direct connection](direct-connections.md) took eight messages to a peer, since each cost a system call. The ninth sent all of them through the agent again. A burst of 40 KB messages did the same as soon as it filled the window, which then hardly grew.
One engine thread copied all those bytes while the ranks spun. And a message of 300 KB was too long for a connection, and took five times Open MPI's time.

## The options

That page had rejected batching in the rank, because something must flush for a rank that goes on to compute. All but the last of these were argued.

| Who flushes | Why not |
|---|---|
| The kernel, after `MSG_MORE` | It waits for 200 ms. |
| The agent, from the table of kept sends | It has no socket, so it would repeat them and close the connection. |
| The progress thread, on a short timer | Setting one costs about as much as the write that it saves. |
| **The next wait or test, and otherwise the progress thread's tick** | Chosen. A wrong forecast costs up to 8 ms, so holding must earn that. |

`DirectPolicy` keeps a balance. Each burst adds what holding gains, and takes off the time from its first such message to its wait, whether or not anything was held. So a program that computes after its sends never starts, and one late burst ends it.
A held message is in the table of kept sends like any other, so the agent repeats it for a stopped sender.

At first the gain of a long message was counted only when it found the window full. But after that one, the rest of the burst followed it through the agent uncounted, and the balance never turned. 64 messages of 40 KB took 176 us each, against 184 before.

## Left

- A synchronous send between machines still takes four turns of the agents, and four to five times Open MPI's time.
- A message is copied into the pool and summed at both ends, so 300 KB stays behind Open MPI's two copies.
- A receiver keeps 512 KB of unexpected direct messages at most. A burst of long messages that comes before its receives is declined, and repeated through the agents.

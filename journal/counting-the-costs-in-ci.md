# Counting the costs of small operations in CI

**The problem.** One fix made a local message [seven times slower](the-fault-guard.md#learning-of-a-new-handler-or-mask), and no test noticed. Times can't be tested on a shared host, but counts can.

**What is counted.** A seccomp filter reports each system call of the application's thread to another thread. The path is read off the ring of commands: an operation that passes the agent leaves that ring still.

| Tried | Outcome |
|---|---|
| Count every call | A waiting thread polls its sockets and yields as often as the load makes it. The filter lets those pass. |
| The sum over eight rounds, at its least | It failed on two cores beside two busy loops, with 0.8 to 1.1 calls a round for a budget of 0. Each round then takes a tick of the clock, and the fault guard asks its three questions once in a tick. |
| **The path over eight rounds, and the calls of the cheapest of them** | Chosen. Load only adds calls and detours, so the least is the operation's own cost. |
| Instructions, under callgrind | Argued against: under it a rank is too slow to stay on a direct connection. |

The library of deff5fe8 fails these tests.

**What it doesn't see.** The agent's own calls, work that makes no call, and a short cut that is left more often than before but still taken. Those show only in the benchmarks.

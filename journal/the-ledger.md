# The ledger

A new agent used to start from the job's table, and guess the rest: which slots were taken, who had left or stopped, which peers
its endpoints had, and in which incarnations. Nine bugs came of that. The options were argued, not measured.

| Option | Why not, or why |
|---|---|
| Survivors tell the new agent what they know | A stopped survivor tells nothing, a leaver has gone, and a newcomer may come first. |
| The agent tells its launcher, which passes it on | Each change would wait for the launcher's answer, or could be lost. |
| The agent writes into a file that the launcher only holds | A write is there once it returns, whenever the agent dies. This won. |

The file has a line for each endpoint that the table doesn't describe, and for that endpoint's machine: see [wire.md](../docs/wire.md#between-an-agent-and-its-successor).
So all the agents of one launcher have the same names for peers, and the library no longer resolves addresses twice.

One thing is not in it. The agent can't know which reports had reached the application, and a successor may learn of a restart before a
survivor attaches. So the library keeps the incarnation that the application is in good standing with, from the time that it attaches, and
decides between `resumed` and `restarted` under later agents.

Where there is no ledger, nothing is guessed either. A machine that rejoins has successors for its ranks only. An agent that the library starts in the
place of a dead one is a stranger to all old groups, which fail.

It costs one `pwrite` for each change of an endpoint, and 128 bytes for each endpoint, under `--on-failure continue` and `restart` only. No message
passes through it. If the file can't grow, as under a limit on file sizes, the agent works on but can't be replaced.

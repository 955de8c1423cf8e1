# Seeing inside a job

**The problem.** The commonest complaints about message-passing runtimes are hangs and protocol choices that nobody can explain.
The agent knows the answers. But it is one thread that also keeps the leases, so looking must not hurt it, least of all in the sick
job with a million waiting envelopes that most needs a look.

Figures for the core come from one engine with two ranks and a host that does nothing, in thread CPU time, on a busy 32-core VM.

## How much an agent tells

| Option | A million envelopes | Verdict |
|---|---|---|
| List everything | 142 ms, and a 56 MB reply | Nearly three times the 50 ms that a transfer may be late by. |
| List everything, in steps between rounds | Not built | Needs cursors that survive every change to the queues, and is no longer one moment: a message could be seen both waiting and matched. |
| **Count everything, list a share for each rank** | 0.06 to 0.5 ms, and 230 KB | |

A million posted receives or parked sends take 1.4 to 3.8 ms, since counting them walks the table of requests. The agent does no
analysis. The tool finds cycles and mismatches, so improving those needs no new agent. A real job of 500 machines and 4,000 ranks, stuck in a barrier, was
asked and summed up in 0.09 to 0.14 s, as 14 lines that named the one missing rank.

## Finding the job

| Option | What is wrong with it |
|---|---|
| A file in `/run/user` or `/tmp` | Stays behind after SIGKILL, with the secret in it. |
| A local socket that hands the secret to the same user | A second door into the agent, and a frozen agent can't open it. |
| **Open the agent's plan through `/proc/PID/fd`** | Needs the same process namespace. |

The last needed one line in the agent: don't close the descriptor. The kernel lets in just those who could read the secret from a
rank's environment anyway, and the request itself goes through the usual handshake.

## What a finding may claim

The plan was to say "deadlock" when every rank of a cycle sleeps in a wait, by the word in its channel. That word stays set after a
wait times out, and Open MPI polls and never sets it, so it would be wrong both ways. Findings give their evidence instead.

The first look at an MPI job reported three context mismatches, all false, and so hid the true tag mismatch. The provider keeps a wildcard receive
posted for its own notices, and "any tag, but another context" fitted every message. That receive is now left out, and a context
mismatch needs equal tags, since a program's own listener would have done the same.

A sender can't tell an unmatched message from a matched one that waits for its turn. That would show a cycle in any long exchange
of blocks, so the tool joins both machines' lists by ticket first.

## The cost when nobody looks

| For one 8-byte message, both ends | Instructions | ns, median of 15 |
|---|---|---|
| Before | 2,699 | 227 |
| With ages, and tracing off | 2,733 | 212 |
| Tracing on | 3,348 | 589 |

The 34 instructions are a stamp for each request and a test of a pointer at each step. The time saved is an accident of layout. Ages were to hide
in an envelope's padding, but envelopes lost that when they shrank to 40 bytes, so they cost 4 bytes each, in an array that matching
never reads. Metrics add nothing to that path: the counters are those of `statistics()`, and the page is made when somebody asks.

Agents record facts and no reasons: the wish, the proposal, and the protocol that carried the bytes. The reason follows from those once both
ends are joined, which is also the only way for a receive to show why its sender chose as it did. A thread writes the file, so that a disk that
hangs ends the trace and not the lease.

## What Perfetto made of it

Five traces went through Perfetto 58.2's trace processor, which is the importer behind its viewer: every protocol and reason, the galaxy, an MPI
program, two Larkspur steps and a deadlock. All 36,993 slices and 4,428 arrows came through, with no entry of any severity but `info` in its `stats` table. The viewer's
own drawing was not looked at.

The deadlock showed what our tests had not. After three seconds of hanging, its sends were about a millisecond long, since a timeline ended at its last event, which is where a hang
begins. A quiet agent now leaves a mark five times a second.

## Libraries

toml++ is in the `orrery` command alone, which turns files and flags into variables. prometheus-cpp was passed over without being
measured: its server brings a web server's libraries into every agent, wanted or not, and threads that would need locks round the
counters. The page is 19 metrics formatted from a census, and `promtool check metrics` accepts it.

## The corners of status and traces

[The manual](../docs/inspecting.md) leaves these details out. They still hold.

- `--json`: One line for each look, with the lists `findings`, `laggards`, `machines`, `ranks`, `operations`, `messages`, `lost_peers` and `recoveries`. A null `peer` is a wildcard. `tag` and `context` are the raw numbers, and `label` is as in the text.
- `--watch`: Again every `--interval` seconds (1), until the job ends: that is, until each machine's host says that its agent is gone.
- `collective`: Ranks wait in a collective, which is named, for members that have not entered it. In a group other than the world, only those are listed for whom somebody waits directly.
- `straggler`: Others wait, directly or not, for a rank that has nothing posted. It is computing, or stuck outside Orrery. If stragglers are all that a collective lacks, this names the collective instead of the row above.

Counts are exact, but an agent lists only about 8,192 entries of a kind (1,048 in a job of 500 machines), shared equally among its
ranks, and at most 4,096 receives and as many messages of one. A rank renews its list of messages every 125 ms, so that of a stopped rank may be as much older than its stop. Findings come from the lists. The budget for buffer-only sends is kept inside the rank and is not shown, though the sends are.

For Open MPI, ranks are those of `MPI_COMM_WORLD`, tags are yours, and communicators have Open MPI's numbers, with 0 for the world.
A wait at a window is listed as a probe: from the awaited member in a fence, `MPI_Win_start` or `MPI_Win_wait`, and from any rank for a lock.
Under mpirun or srun each host has an agent of its own, and the look reaches the hosts that this one has talked to, directly or not.

A rank that waits in a team's `save`, `finish` or `next` shows as having nothing posted.

### Where did the time go?

orrery run --machines 3 --ranks-per-machine 8 --trace step.json -- ./app

Open the file at [ui.perfetto.dev](https://ui.perfetto.dev). Each rank has a row for each operation in flight, and an arrow leads
from a send to its receive. A slice's details give its size, tag, outcome, protocol, and the reason for that protocol, such as
"short enough that asking first would cost more than the bytes; but the bytes had to wait for the receive, as the receiver's
`unexpected_bytes` was used up". Beneath it are its phases:

| Phase | Until |
|---|---|
| queued | The link is open, and its window has room. |
| sent, awaiting the answer; asking | The peer's agent has the bytes, or the request to send them. |
| waiting for the receive; waiting for a message | The two match. |
| waiting for a turn | The first slice is asked for. |
| moving bytes; delivering; taking an unexpected message | It completes. |

Times are the agent's, from taking the command to writing the completion. A rank tells it of each receive's post, match and end, so a message to one that computes can arrive up to 4 ms before the trace says so. A job that fails, hangs or is interrupted still leaves a trace,
in which what it waited for lasts to the end. It lacks the last 50 ms of an agent that was killed, which the launcher does only to one that has not exited 2 s after a stop's last rank. An agent records at most 256 MB, which is about 600,000 messages, and marks where it
stopped. Recording costs it about 0.4 us a message.

On real machines each launcher keeps its agent's part in `FILE.parts/`, and writes `FILE` from the parts that it finds there. With a
shared disk the last to finish has them all. Otherwise copy them into one folder. Under mpirun or srun, set `ORRERY_TRACE_FOLDER`.
Then `orrery trace FOLDER FILE` merges all that the folder holds. It waits up to 5 s for the agents that still run to write what has happened so far, and names any that has not. Hosts line up as well as their clocks do.

### Is this host fit?

orrery doctor --machines 3 --ranks-per-machine 8

tries cross-process access, process handles, shared memory and the interfaces as a job would, compares limits and cores with the
job's needs, as the process's own and every enclosing control group leave them, and says how to mend each shortfall. Add `--real` if this host is one of the machines. The exit status is 1 if a job
would fail, and 0 if there are only warnings. Under a limit on memory, or a low one on open files, it also runs a short job of that shape, with at most 16 machines. That gets a
little less than the limits allow, and a PMIx server, so a job that only just fits counts as one that would fail. Under `ulimit -v` it must also run with the limit as it is. Otherwise it runs a job of one rank.
What your program itself needs comes on top, and so do the threads of a team, of further endpoints and of MPI.

Run it as the user who will run the job, since root is exempt from some limits. One is `fs.pipe-user-pages-soft`, usually 64 MB, and
the [couriers](../docs/data-path.md#couriers) of a rank that moves blocks at full speed take up to 16 MB of it. Past it, blocks take an extra copy.

### Settings that must agree

`checksum`, `network` and `error_deadline` describe or time the path between machines, so they must be the same for every agent and process that talk to each other. Every other
setting governs one machine or one process, and may differ. A difference is refused, with the setting's name and both values:

| Who differs | What happens |
|---|---|
| A machine at the meeting of `orrery run` | Every launcher that has come so far exits with 2, and no rank starts. |
| A machine that comes with `--rejoin` | Its launcher exits with 2, and the job carries on. |
| A node under mpirun or Slurm | `Job::join` fails at every rank. |
| A process and its agent | `Job::join` or `Endpoint::open` fails in that process. |
| An agent and its job | The agent doesn't start. One that is replaced gets its launcher's settings again. |
| A peer that is named by its address | Making the group fails with `bad_setting`. Through the libfabric provider, operations with that peer fail, and `FI_LOG_LEVEL=warn` shows why. |

Agents also compare these settings on every connection, and hang up if they differ.

# What fuzzing found

**The problem.** Random bytes die at the first check: a frame must follow a roster, and quote a ticket, slice or key that exists.
The bugs worth finding lie behind that, in an engine with transfers in flight. And most of them are no crash, as a stray access
goes through a system call into another process, where no sanitizer sees it.

**The design.** One real engine faces scripted ranks and peers. The script overhears what the engine sends, and builds inputs
that quote it, before the fuzzer spoils some bytes. The host knows what each request and region allows, and checks every access
against that. The alternative was two real engines with a tamperer between them. It was not built: one inserted frame shifts the stream's
positions, so the honest side would give the link up just when things get interesting. The simulation covers honest peers anyway.

**The findings.** Each has a test that fails without its fix.

| What | Found by | Fix |
|---|---|---|
| A peer could acknowledge a *read* or an atomic, and then fetch that operation's own buffer, which was never offered. For an atomic, its address isn't even meaningful. | The check of accesses, within a minute | Only sends and writes lend their buffer. |
| A `finish` or `data` frame could hand the application a cause or protocol that doesn't exist. | The check of completions | Such a frame is malformed. |
| Every rank is handed the same memory file with the job's table, and could write to it, which would break each later attach. | Reading the code for the test of a scribbling rank | The file is sealed against writing. |

Nothing crashed, broke an invariant or upset a sanitizer. The floods and the scribbling rank found nothing else, and neither did ThreadSanitizer.

**How much was run,** on a loaded host, after the fixes: 750,000 inputs of `engine` under libFuzzer with ASan and UBSan (43 minutes of
workers), and a million generated ones without. Its corpus reached 99% of the lines of the core's `.cpp` files (all but 23 of 2,350). Among those missed are
lines that need a larger job, a long stall, or 65,535 endpoints. Each other target had a few minutes.

**Can the checks fail?** Twelve bugs were planted, one at a time, against the short generated runs that CI makes.

| Planted | Caught by |
|---|---|
| No bounds on a region; no check of its rights; no truncation of a long message | Only posted or exposed memory is touched |
| A region closes, or a send completes, while a slice is on a lane | A released session is never named |
| Pulls survive the loss of their machine | Every operation ends |
| The handshake's proof leaves out most of the greeting | An acceptor believes only what was sent |
| A slice's length is not compared with what was asked for | Only targets are written |
| Checksums are not compared | No damaged byte reaches a rank |
| Attaching needs no proof | Only a holder of the secret is let in |
| A channel may be too short | **Missed,** as nothing touched the missing part. The target now requires the refusal itself. |
| A ring record's length is not limited | **Missed:** commands are read from the front only, and the kernel refuses the long copy. The ring's own test covers it. |

**A wrong guess:** that the engine was why the fuzzer ran only 180 inputs a second. A profile of loading the corpus put half of the time in libFuzzer's
entropic schedule, which is now off. Without instrumentation the same target runs 4,000 a second, so long generated runs are worth making too.

## A false alarm of the `session` target

On a starved host the target once said that the honest neighbour was not served, and its input passed when it was replayed. The neighbour's copy is made by a porter, in real time, and the target gave it
three turns of the agent with no wait. With each `pread` delayed by 30 ms, it failed at once. It now waits for that copy after each turn, while the agent's clock stands still. The three turns and their 9 ms are as before.

## A search of the wrong kind

The agent passed on a rank's `SearchFrame` without checking its first byte. So a rank that scribbled on that command could put any kind of frame into a stream, which aborted its own agent.
`fuzz.engine` reached that once its choices had changed, and only in the preset `address`. Such a command now fails that rank alone.

## The targets

| Target in `tests/fuzz` | Its input | What must hold, beyond no crash |
|---|---|---|
| `handshake` | Someone in the middle, who splits, changes and reflects | Neither side accepts a byte that the other didn't send. |
| `datagram` | Changed copies of a real datagram | Only the real one is accepted. |
| `scrape` | Callers at the metrics port | An honest one is still answered. |
| `engine` | Commands, keys, addresses, greetings, beats, frames and slice events, interleaved with deaths, stops and time | Only memory that is posted or exposed is touched, within its rights. A request completes once. Afterwards all operations end, all budgets return to zero, and a new endpoint is served. |
| `lane` | Bulk connections, with and without checksums | Only expected slices are written. A write that fails stores nothing. With checksums, no slice succeeds with a damaged byte. |
| `pair` | Every byte of a pair ring, between honest messages | Another sender's messages still arrive, and what is kept stays within what the agent has set aside. |
| `direct` | The records of a direct connection, with and without sound checksums | Each send ends or is repeated exactly once, and what is kept stays within what the agent has set aside. |
| `session` | An attach packet and its descriptors, then every word of the shared channel | Only a holder of the secret gets in. A neighbour's messages still arrive. |
| `table` | The job's table, and a snapshot | What is accepted encodes the same, and an engine runs on it. |
| `text` | Settings and network addresses | What is accepted reads back as printed. |

The `engine` target makes inputs that are valid, quoting the sequence numbers, slices and keys that the real engine has just used, and then
spoils some. The launchers' messages to each other after the handshake, and the libfabric provider's arguments, have no target.

In the other presets, `ctest -L fuzz` runs each target on a fixed series of generated inputs, and `NAME_fuzzer 1000000` runs more of them.

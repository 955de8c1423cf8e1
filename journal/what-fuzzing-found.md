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

## After the matcher moved into the rank

**The problem.** A rank now shares memory with other ranks, and not only with its agent. It also names tickets and returns credit, which the agent used to keep to itself.

**The design.** The target `pair` runs three real `RankEngine`s under an agent of a few lines. One rank scribbles on its pairs' memory and on its status page, also inside the others' calls to their hosts.
The other two must get every byte from each other, and must be able to end whatever involves the scribbler without its help. The real agent was left out, as the target `engine` covers it, and
its checking host has no memory to compare. A test with real processes does the same with real mappings and doorbells.

**The findings.** Most came from reading the code and asking what bounds each thing that a rank can cause. The fuzzers look for wrong accesses and hangs, and are blind to floods.

| What | Found by | Fix |
|---|---|---|
| A rank that cleared the thread's id on its status page seemed dead to its peers, and alive to its agent. A receive from it waited for the news of its death, and dropping that receive blocked for as long as the rank lived. | Reading, and `pair` within its first 500 inputs | Such a receive can be abandoned, and the agent ends a rank whose page changes that id. |
| The two flags in a pair's header were of the type `bool`, and to load a scribbled one is undefined. | `pair` under UBSan, after about 500 inputs | They are bytes. |
| Each forged finish, pull or invitation put a frame on the machine's shared stream, outside any window. 10,000 finishes for one message sent 320 KB. | Reading | The agent counts how many answers the messages that it has passed on can call for, and sends no more. |
| Each request for a ring made the agent create memory and the receiver map it, 1,000 times for 1,000 requests. An honest sender without free descriptors asks every 64 messages. | Reading | A ring that is no larger than the last is granted once a second. |
| A forged trace event could hold a cause that doesn't exist, with which `orrery trace` indexes a table. | Reading | The agent drops it. |
| The progress thread released the session's lock for one pause between slices, which a napping waiter never hit. In a model of 2,000 slices of 150 us, a waiter got in after 304 ms at the median, that is at the very end. | Reading | The copier gives way to a thread that has waited for about a millisecond. The median is then 1.2 ms, and the worst of 11 was 5.2 ms. |

**Options that lost,** all by argument. A receive from a rank that seems dead could have failed after a time-out. But after a pause of the whole machine it might then fail before the application has heard of
the death, and the matcher would need a clock that decides things. The agent could have kept each waiting ticket, to check answers exactly. That is the table of envelopes which the move took out of it, whereas one
count bounds the flood just as well. The copier could give way to every waiter at once, but the lock would then lie idle during each waiter's nap.

**A first fix that was wrong.** With the limit on rings alone, a pair whose ring had no room to grow could lose it again and again: it asked for a larger one, was refused, got a new one a second later, and was invited
to grow that. The agent now remembers that the ring found no room.

**What held.** A packet of descriptors and its report stay in step when a rank is out of descriptors, as the kernel consumes the packet anyway. Reading found no lost wake-up, and nothing that a forked child can disturb.

**How much was run,** on a loaded host, under libFuzzer with ASan and UBSan: 106,000 inputs of `engine` in 9 minutes, 21,000 of `session` in 4, and only 6,300 of `pair` in 9, where copying payloads under the instrumentation is slow.
Without sanitizers, `pair` ran 100,000 generated inputs and `engine` 300,000.

**Can the checks fail?** Six bugs were planted in `core/local`, against the 500 inputs of `pair` that CI runs: a ring that is never shut, no limit on a shut ring, a sender that ignores the order of the two ways, a loss that leaves
waiting pulls, a slice that ignores the buffer's length, and an answer's cause that is not checked. The last was **missed,** as noise seldom hits an offer's number. The target now forges whole answers, and catches it.

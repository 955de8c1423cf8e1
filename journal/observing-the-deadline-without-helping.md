# Observing the deadline without helping

**The problem.** `orrery bench deadline` counted late transfers, and exited with 0. Its observer also asked the library about a transfer again and again
once the bytes were there. Each such call empties the rank's ring of completions, copies other transfers' payloads and wakes the agent. A library that needed those calls would have passed.

Bytes can be watched in memory. But only the library can say whether a completion is ready, and it can't be asked without being called. The options were argued, and only the last was built.

| Option | |
|---|---|
| Test once, as soon as the bytes are there | A correct library writes the completion just after the bytes, and for a large block a round trip after. It would fail while well within its bound. |
| Add a call that only peeks | It is exact, but the benchmark would take the library's word that the call does nothing, and no other library has one. |
| Test once, at each transfer's deadline | That judges one transfer rightly, and helps all that are still under way. The ring would never fill. |
| Test only after the case's last deadline | Nothing is helped, but a halo's completion could be seconds late unnoticed. |
| **Play each case in both of those ways, and require both to pass** | Help in one play can't hide a failure in the other. A run takes 20 to 30 s, and 165 s at 1 Gbit/s. |

The price is that `worst_over_bound` times the bytes alone. A completion only passes or fails.

**A wrong first version.** It counted every completion that was unready at its test as late. In its second run, the host stalled for 87 ms. The allowance saved 25 transfers whose bytes came late, but 17
completions were tested as the host woke, 1 ms into their true 50, and failed. Testing them again would let the first test help. So such a play is repeated, and the third counts as it is.

**The sleepers** wake every 5 ms, and not every 1 ms, because each wake-up lets the scheduler choose again, and could hand a waiting agent its core. They miss up to 5 ms of each stall, which errs against Orrery.

**In CI** the benchmark itself has no lenient mode. The tests on real processes require that its errors are exactly its late transfers, and that the exit status follows them. The tests that it
fails when it should run it on a model of a library, with one defect each.

## The benchmark as it stands

### The deadline

A transfer finishes within twice its wire time plus 50 ms, even while both ranks compute ([contract](../docs/contract.md), promise 5).

    orrery bench deadline [--network NAME] [--case NAME]
    bench/shaped.sh 1 4 deadline          four network namespaces, with links that tc shapes to 1 Gbit/s

| Case | Traffic |
|---|---|
| `first_contact` | A halo from every machine to every other, before they have all met. It [needs more than the default four machines](#first-contact). |
| `lone`, `local` | One 256 MB block, between machines and within one. |
| `behind_blocks` | Halos, reads and 8 MB blocks, behind eight blocks of 256 MB. |
| `many_senders`, `many_receivers` | Blocks from all to one machine, and from one to all, beside halos. |
| `slow_receiver` | A rank that posts 200 ms late, beside prompt ones. `LAST_GBIT` slows its link too. |
| `stream` | A block beside messages of 4 to 64 KB that take two fifths of the link. |
| `behind_burst` | Halos that must be matched after a thousand messages of 64 KB. |

### What counts as late

A late transfer counts in `errors`, and makes the exit status non-zero. There are two ways to be late.

**The bytes.** Between pieces of compute, each rank reads the last word of every page that it expects, without calling the library.
`worst_over_bound` is the largest time until all were there, over its bound. The time for which the rank was off its core counts against the
transfer, and `longest_blink_ms` says how long that was.

**The completion.** Only the library can say whether a completion is ready, and asking may help. So each request, the sender's too, is
tested once: never before its deadline, and at the receiver never before the bytes are in place. One that is unfinished then is late, and
`unready_completions` counts it. A test for one transfer could still help another, so every case but `first_contact` is played twice, and must pass both times.

| Play | Requests are tested | It finds |
|---|---|---|
| First | After the last deadline of the case | Progress that needs a call |
| Second | Each at its own deadline | A completion that comes by itself, but late |

Two things escape this. A rank that is off its core at a deadline tests late, and so misses a completion that is late by less than that.
And a post is a call too, so only `lone` and `local` have no call at all while their transfer is under way.

**The bound** comes from an ideal max-min schedule of the times of posting, at the lower of the link's rate and plain TCP's. All pages
have been touched, so it has no time for page faults. It has three round trips in `first_contact`, and one in the other cases, before which all machines meet.

**A stalled host** is the only allowance. A real-time thread on each core wakes every 5 ms, and a wake-up that is 1 ms late or more is a
stall. The most that any one core of a transfer's two machines lost is subtracted from its time. `saved_by_host_stalls` counts the transfers
that would have been late without that. Where real-time priority is refused, `host_stalls` says so,
and nothing is subtracted. A host that is busy with other work is not stalled, and fails the benchmark.

A stall, or a late post at the other end, moves a deadline without the testing rank's knowledge. If a test then finds its request
unfinished before the true deadline, it proves nothing, and the play is repeated (`repeated_plays`). Whatever else was late in that
play still counts, and so does such a request in the third play.

### First contact

orrery bench deadline --case first_contact --machines 16 --ranks-per-machine 1

This case comes first and is played once. The benchmark's own collectives have connected some machines by then, and in a job of up to eight they have
connected all. `first_contacts` counts the pairs that had yet to meet, by the agents' counters. If there are none, the case is left out, and
naming it is an error. The counters don't say which pairs they are, so every pair gets three round trips here.

### Limits

Half of the bound is the best possible for a long transfer. `tests/progress` holds the congestion windows to the bound on a simulated clock.
[limits.md](../docs/limits.md#lateness-promise-5) lists the cases that are known to be late.

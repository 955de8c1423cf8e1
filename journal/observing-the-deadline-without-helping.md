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

# Completions past a full ring

**The problem.** Promise 5 says that a completion is ready with no call. A rank's report ring holds 8,000 to 16,000 completions, and
further ones waited in the agent until the rank's next call made room. Two ranks on two machines each posted 100,000 receives and
100,000 sends of 2 KB, and then slept. At the first look, 17,000 to 20,000 of a rank's requests were not ready.

A second report said that 39,000 of the buffers were still empty after 400 ms, and took that for a stall as well. **It was none.** A rank
that only watched its memory saw every buffer fill, with 100,000 and with a million messages, reads or writes, before any change. It took
about 90 ms after the last post on one machine, and 390 to 470 ms on two. On one machine, posting waits for room in the command ring,
so most of the work is done by then.

## Options

Only the last was built. The others were rejected by argument.

- **A ring with room for every request.** That is 256 MB of address space, and a ring touches all of its pages in time. An endpoint may
  cost 4 MB.
- **A status word for each request, in shared memory.** No queue could then be full. But errors must stay in order with the news of the
  lost peer, and a list of finished requests would still be needed. It would change the small-message path for a rare case.
- **Let `test` wait for the agent's backlog.** The completion would only seem ready, and the first look would take milliseconds.
- **The rank's background thread empties the ring (chosen).** When reports are left over, the agent sends one byte on the socket that
  the keeper already watches. The keeper then takes the reports in exactly as a call would. It only tries the session's lock, and tries
  again a millisecond later, so that nothing can hold up its heartbeat.

The small-message path gains one test of an empty queue for each round of the agent. The backlog stays in the agent only while the
keeper can't run, and its old limit still applies then. It is also the shape that matching in the rank will need: the agent wakes a helper
thread, which runs the library's own progress function.

The [progress thread](placing-small-payloads.md#the-progress-thread) has since taken this over from the keeper.

## Result

No request is unready at the first look, with 100,000 or a million messages, reads or writes, on one machine or two.
`conformance.many_operations` checks the 100,000.

# Collectives that never hang

**The problem.** A collective is a schedule of named sends and receives, and most members never talk to the one that was lost.
They wait for a live partner, who has given up. A cut between two machines is worse: by the contract, only its two ends are told.
This was found by reasoning about the contract, and the options below were weighed and not measured, as they differ in what
they get right and not in speed.

- **Give up when the agent reports a lost member.** Enough for a death, which everybody hears of, but not for that cut, nor for
  a failure that no agent knows of, such as one member passing another length.
- **A timeout.** Wrong: a partner may compute for minutes before it calls.
- **Tell every member to abort.** Each failing member sends n messages, and every member needs a standing receive for them.
- **Poison (built first, and wrong).** A member that had failed ran the rest of its schedule without waiting, with empty sends that
  named the culprit. That reaches exactly those who wait in the same collective. The fault runs showed the hole in nearly every
  cut between two machines: some members finish that collective and enter the next, which the failed ones never call. They were
  still waiting 6 s after the cut had healed.
- **Farewells as messages (built second, and leaky).** A member that failed sent one empty message, naming the culprit, to each member that could
  wait for it in any collective: about 3 log n of them. A member that has waited 10 ms for a partner also posts a receive for that
  partner's farewell. That ended the hangs, but the next fault runs found up to 67 farewells in each job that nobody would ever receive: they came
  after the group was gone, or to a successor that never made it. With a small envelope cap they filled it for good.
- **Farewells that close the context (chosen, with the first).** The same members are told, by a one-sided operation that takes no envelope
  and is never held back. The agent fails that context's receives, drops its messages and refuses later ones. A collective that goes well pays nothing.

Only a receive hears a farewell. A member that was waiting for nothing but its own send, held back at the cap on envelopes, [stayed until the flood was over](checking-the-promises-with-new-collectives.md).
A send that takes over 20 ms now has a receive beside it (061c6cd), and since [collectives became schedules](collectives-as-schedules.md) the member asks its own agent instead. Failing such sends in the agent would need a look at the context for every send.

A broken group stays broken. Members disagree on which collective was the last to succeed, and stray messages remain in its
context, so a fresh context is the only state that all can agree on without a further protocol.

The conformance case `OneMembersFailureFailsAllAndHangsNone` has a failure that no agent knows of, and
`AFailureReachesThoseWhoHaveMovedOn` is the one that poison hung in.

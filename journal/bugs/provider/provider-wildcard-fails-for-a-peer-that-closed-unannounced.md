# Through the provider, a receive from any source fails for a peer that has closed unannounced

**How it shows.** With no fault, a worker closes its endpoint and exits. A master on another host then inserts it, and its next receive from any source fails once with `FI_EHOSTUNREACH`.

**Found by.** A developer, as what remains of [a commoner bug](provider-wildcard-fails-for-an-idle-peer-that-closed.md).

**Cause.** An agent that ends tells the machines that it knows of its leavers, in one datagram each. That is not heard if either machine has had no address of the other by then, or if it is lost on the way. It covers only the first endpoints of 304 slots.

**Why it is open.** If neither knew of the other and the worker's agent has ended, a close and a crash leave the same behind: an address at which nobody answers. Promise 4 wants the error for the crash, so no fix is possible short of a process that stays for good.
For the other variants, these were argued and not built:

- A link at each insertion makes a cut between two idle peers a loss, which the provider keeps for good. It also links all pairs of hosts, and makes a close wait for those that have crashed.
- A link at the leave, or waiting for an answer to the datagram, holds the close or the agent up for a lease whenever the other side has ended first.
- Keeping the word of an unknown sender, or greeting a peer at its insertion, takes a machine's name that is never used again. A server would run out of them.

**Test.** The case of this name, which is expected to fail.

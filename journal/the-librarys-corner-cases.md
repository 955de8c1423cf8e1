# The library's corner cases

The manual has the rules of [the library](../docs/api.md) and of [its collectives](../docs/collectives.md) that a program usually needs. These are the same rules with all their corners. They hold too, and cases in `tests/cases` check most of them.

## Leaving

`leave()` waits until every machine that has a link to this one has acknowledged it. A rank also waits for its machine's [neighbours](../docs/failures.md), which tell the rest of the job. Under another launcher, a machine's last rank waits up to 3.5 s for every machine that still has ranks. The endpoint is closed whatever the result, which any further call repeats.
From the moment of the call, the buffer-only sends of other threads fail with `closed`. Just after a collective has failed, it first waits up to 250 ms for the partners to learn whom to name.

| Result | Means |
|---|---|
| Success | Every message that the endpoint sent successfully stays receivable, even if this machine is switched off at once or another process takes the endpoint's place. |
| `peer_unreachable` | The named peer's machine was lost before it acknowledged the leave, or it had been sent messages and was lost already. A machine of another job that was never reached does not count, nor does a neighbour that had no link. The outcome there is unknown. If that machine reaches this one's agent again, the messages become receivable. If not, it takes the leaver for dead. |
| `agent_lost` | The agent was lost during the leave. Or it was lost earlier, after a send had succeeded, and the endpoint has not acknowledged its own return since. Peers that had heard of the leave keep its messages, as after a success. The others lose that incarnation, and drop what they had not received from it. |
| The cause of a member's loss | The last message of a collective that had succeeded here may not have reached it. That is not reported once its return has been acknowledged, or a later collective has given `group_broken`. |
| An error of the flush | A buffer-only send was lost. The leave went ahead, and this error hides its result. |

Once it has met a failure, it waits for the other machines only until 4.5 s after the call, or for 0.2 s if its flush has used that time up. A machine that
has not answered by then counts like a lost one. The flush itself always waits for live receivers, and so do the last messages of a collective.
If that takes over 0.2 s, the endpoint's further sends and accesses fail with `closed`, and its peers hear that no more messages will come. A receive or collective that needs another one then fails with `peer_left`, and those that were sent stay receivable.
A wildcard goes on waiting. If the leaver dies or is cut off before it has finished, that is an ordinary loss. But a peer whose receive or collective has had that `peer_left`
keeps the messages whose sends had succeeded, and hears of the loss only once it has received them all. A receive that matches any other gives `message_withdrawn`.

A crash looks like a cut, so a rank that has sent to a machine which then crashed for good gets `peer_unreachable` too. A program that has
recovered from that loss can ignore the error. The destructor ignores all of them.

**`orrery::abort(status)`** (`orrery_abort` in C) ends the job from any thread, under any failure policy. It flushes `stdout` and `stderr`, and runs no destructor or exit handler, which other threads
might trip over. Under mpirun or srun it ends only its process, so give srun `--kill-on-bad-exit`.

## Messages and requests

- A wildcard fails for the loss of any member of the groups that the endpoint has in its context, or had while it waited.
- `stop_receiving()`: `orrery_stop_receiving` The first step of a leave. It waits until the agent refuses messages. After `agent_lost`, that begins when the endpoint has its next agent. Two endpoints that take it can wait for their last sends to each other without a deadlock.
- `send_synchronous`: `orrery_send_synchronous` a receive has matched, too. Receiving a claim counts, and so does dropping it, but not holding it.
- `send_buffered`, `flush`: `orrery_send_buffered`, `orrery_flush` the data is copied. `flush` waits for delivery, and reports the first loss, within 0.2 s of it. The other sends then go on, and the next flush or the leave covers them. Flushes that overlap each report the loss, and so does the next flush of the thread that made the send. So does that thread's leave, unless another flush has reported the loss and the peer's return has been acknowledged. After a success, a message as long as [the whole budget](../docs/memory.md#buffer-only-sends) fits.
- Dropping a claim is receiving it into an empty buffer, so its send succeeds. A claimed message never goes back into matching. While its sender is lost, `Claim::receive` fails, and the claim keeps the message: ask again once that incarnation has resumed. The message goes if the sender is given up or has a successor, or if its bytes were still with the sender.
- `orrery_receive_claimed` is short for `orrery_claim_receive` and `orrery_claim_free`, and so is for callers that would not ask again.
- A receive that is dropped after it has matched discards its message, whose send succeeds. The drop waits only for the slices that are on their way, for 2.5 s at most, unless one is stuck in [a slow page](../docs/limits.md#slow-memory) of its buffer.
- `test()`, `wait(timeout)`: `orrery_test`, `orrery_wait` The outcome can be asked for again. `orrery_finish` waits and frees. After a drop [at the cap on envelopes](../docs/memory.md#at-the-cap-on-envelopes), a wait for a receive may pass its timeout.
- `cancel()`: `orrery_cancel` Ends a receive or probe that has not matched. [At the cap on envelopes](../docs/memory.md#at-the-cap-on-envelopes) that can take a round trip, in which it may still match. One whose message has arrived gets it, even if it has to wait for an earlier receive's slow page. A send goes on, except in the contexts 0x7e000000 to 0x7effffff, which [MPI](../docs/mpi.md#messages-over-orrery) uses.
- Acknowledging a return lets operations name the peer again. A peer that is back can access regions before that. `give_up` also drops what the peer had sent before it was lost.
- If a peer that is in no group is no rank, and nothing is acknowledged 3 s after its return, a wildcard that one of its messages waits for fails with `peer_returned`. In C++, the return's `never_heard` says that no message of it had ever arrived.

## Memory

`expose(memory, access)` gives a `Region`, whose key lets peers `read`, `write`, `fetch_add`, `swap` and `compare_swap`
until it is withdrawn. A withdrawal waits for 2.5 s at most for the bytes of peers that are on their way. A long access that it cuts short fails with `bad_key`, and may have been done in part. Atomics are 32 or 64 bits wide, and aligned. Those three need `Access::read_write`. The atomic `load` needs only the right to read.
`accumulate` and `store` are `fetch_add` and `swap` that tell no value, and need only the right to write.

Any memory works for everything, and a buffer may be [strided or listed](../docs/strided.md). `Allocation::create` gives zeroed memory that the agent maps too, and so moves without a
staging copy. It is aligned to a page if it is at least that long, and else to 64 bytes. Freeing it returns its pages to
the system. It is shared with a forked child, not copied.
Pages that are mapped over an `Allocation` are used like ordinary memory, and an `mprotect` counts as it does there.
Memory that is freed while a request or a region still uses it is not handed out again until they have ended.

**A bad buffer gives `bad_buffer`, and takes no message.** Each call checks the whole of its buffer, and is refused if any part lacks the right.
A buffer must then stay as it is until its operation has finished. If it is unmapped or protected meanwhile, the operation fails with `bad_buffer`, unless its bytes had been copied already. A receive then leaves its message to the next one,
unless its send had yet to succeed. That send fails with `cancelled`, and the error's `matched` describes the message.

**The library handles SIGSEGV and SIGBUS,** from the first endpoint on, so that it can touch a buffer that may be bad. Every fault but its own goes to the handler that was there before, with that handler's mask and stack.
In a thread that blocks those two signals, or once the program has replaced that handler, the kernel checks each buffer instead, which takes longer. So install your handlers before you join.
To learn of such a change, the library wraps the C library's functions that set a handler or a mask, such as `sigaction`, `pthread_sigmask` and `siglongjmp`. A change that bypasses those is noticed within 10 ms.
Where another library wraps them first, as a sanitizer does, each use of a buffer makes three system calls. Without the library's handler, a page past the end of a file whose mapping has had a userfaultfd crashes it.
A debugger stops at the signal for a bad buffer, and `continue` gives the error.

## An address as news

An address may be the first news that its machine has a new agent. Operations on a new member then wait for that agent as on any first contact. If the address is that of a
successor to a peer that is known here, the endpoint loses that peer at once, until the successor is reported as `restarted`.
The cause is `peer_unreachable` if that peer has left while its machine could not reach this one. A peer that was killed in its leave counts as having left, and its messages stay receivable.
Whatever became of the predecessor, none of its writes or atomics lands after the call that took the address has returned.
A stop of a further endpoint, or of a peer in another job, is no loss if it was over before the two machines first had a link.
In a job of over 64 machines, a machine that has never posted anything for another stops watching their path when it has been idle for 6 s. A cut between just those two may then be reported only after the first post between them.

## A leaver's successor

If a leaver's place is filled again, its peers get a `restarted` event with the cause `peer_left`, and no wildcard fails. They acknowledge the
event to talk to the successor. The leaver's messages are matched first, before or after that, and their completions name the leaver's incarnation.
`give_up` doesn't drop them once there is a successor. All that holds without exception for a leaver that has ended well, whose place only a rejoin of its machine fills.

The same holds for a leaver that was lost after it had given `peer_left`, if that loss has not been reported yet. But if the cap on envelopes was holding its machine back at that `peer_left`, some of its messages may be
gone without an error. The event then has the cause of the loss, such as `peer_died`. Those whose sends had succeeded stay receivable all the same.

A rank that leaves and then exits with a failure has failed. If its successor's event is still unacknowledged after 3 s, a wildcard that a message of that successor waits for fails with
`peer_returned`. And once the launcher has announced a restart, the loss of that machine is a loss of the successor, even if that has not joined yet.

## A lost agent

Each endpoint has two small threads, its watchdog and one that places short messages while the application makes no call, beside up to eight [couriers](../docs/data-path.md#couriers) that sleep unless a large transfer needs them. A third takes the steps of collectives that are left alone and have 16 MB or an operator of your own. The watchdog shows the agent that the process is alive, and it ends an agent that has been
silent for 3.5 s. Only once the agent can't touch the process any more do requests fail with `agent_lost`. The watchdog then
attaches to a successor, if the launcher starts one. The endpoint has a new address and incarnation then, its keys and
claims are dead, every peer is `lost`, and then `resumed` or `restarted` once its machine has answered, and its groups carry messages as before.
That holds for further endpoints and for peers in other jobs too. An endpoint of the same machine is `restarted`, as it has a new incarnation, once it has attached again. One that had left stays
so, and until the survivor has acknowledged its own loss, naming a leaver gives `agent_lost`, since the leaver's messages went with the agent.
So does a wildcard with a member that had left by the time that the survivor attached. If that one gets a successor meanwhile, it is reported `lost` first.
An agent also takes messages for a rank that has yet to join. So a rank that first joins after its machine's agent was replaced gets the same events and errors as a survivor.

An agent that the library has started has no successor. If a later `Endpoint::open()` starts another in its place, the old endpoints attach to that, with addresses that nobody can connect with
their old ones. So their old groups fail with `agent_lost` for good. Likewise a further endpoint has no successor on a machine that has rejoined, and its member fails with `peer_died` or `peer_left` for good.

A process that has lost its agent, or was stopped for 3.5 s, may have lost messages to itself as well. So it gets both events
about itself too, and acknowledges them like any others.

## Collectives

- **A sparse exchange** is for when receivers don't know who sends or how much. A member lists its parcels, and gets a vector with those that were addressed to it, in the order of their sources, and for each source in the order in which that listed them. It costs two barriers, and two messages for each parcel. The vector must be empty at the start, and is empty after a failure.
- `start_scan`, `start_exclusive_scan`: Those of the ranks up to its own, or before it. The latter leaves the result of rank 0 as it is, and that may be null.
- `split` and `duplicate` take their contexts from 0x70000000 to 0x7dffffff, so a program that uses them picks none of those by hand.
- All arithmetic uses the floating-point modes that the starting thread had at the start. If those differ among the members of an allreduce, it takes twice as long, and all get one member's result for each value.

#### The rules

- **Order.** Every member starts a group's collectives in the same order, from one thread at a time, and between the same calls of `add`. Any number may be unfinished. They run and finish one after another, so
  use a duplicate of the group for a short one that must not wait for a long one. After an `add`, a start is refused until the earlier ones have finished.
- **Groups.** Groups with other members, or with the same in another order, keep their collectives apart even in one context, though a failure in one breaks them all. Two groups with the same context and the same list
  of members are one group for the order of calls. A collective outlives the handles of its group. Wildcards never see its messages.
- **Buffers** must stay mapped, and be left alone, until the request has finished. The library reads and writes them directly. After a failure, a result is undefined.
- **Leave before you exit.** A member that exits without it counts as crashed, and those of its messages that have no receive yet are set aside. The others still finish a barrier, a short reduction, a short allgather, or an alltoall by node-aware aggregation,
  that has succeeded there, if they can within 400 ms. They may fail in any other collective, and do in all later ones.
- **A bad argument** is refused before anything is sent, so the call can be made again. A group that has one endpoint twice carries messages, but its collectives are refused with `bad_argument`.
- **A timeout or `cancel`** changes nothing: the collective goes on.
- **Dropping an unfinished collective** breaks the group, with this member to blame. It blocks until nothing can touch the buffers, and does not wait for other members to enter.
- **Memory.** A member that has none for a collective fails with `system`, which breaks the group. [memory.md](../docs/memory.md#groups) says what is needed.

#### After a loss

Once a member has been lost, or a collective has failed at any member, the group's collectives fail for good, within [the contract's 5 s](../docs/contract.md#4-failure), with
`group_broken`, which names that member. Its messages go on working. To recover, acknowledge the member's return or leave
it out, and make a group in a context that has had no collectives yet. One member can succeed in a collective that fails at another.
A group that has had a collective breaks at a loss even if it is idle or has been dropped, so making it again does not mend it. That alone harms no other group of its context.
A member that comes to the context later fails too, however late it has returned or started: a rank's agent keeps what had failed there for the rank's successors. A context also breaks where a leaver's part of a collective
is still waiting when its successor comes, or any member's when it is lost. Where a failure in another group is to blame, and the culprit is no member of this one, the error's `peer` is `no_rank`, until the culprit is added.
Among over 128 members, those that have the group pass the news of a failure on, even while they compute.
After a cut, a member at either end of it may name the other end. One that hears of the cut from others names the end that it has lost itself, in every group of the context.

[`orrery status`](../docs/inspecting.md) names the collective in which ranks wait, and who has not entered it.

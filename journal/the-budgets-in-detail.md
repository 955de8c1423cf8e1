# The budgets in detail

[The manual](../docs/memory.md) has what a user needs to size a job. These are the exact accounts behind it. [Pair rings](pair-rings.md#their-memory) have theirs on their own page.

## Messages that nobody has asked for yet

A small message is sent at once. A receiver with no room *declines* its payload, and that machine sends it only envelopes until half the budget is
free again. A payload that doesn't fit though half is free stays with its sender, and holds up no other. Messages count against both budgets from the moment that the agent passes them on, also those that a receive waits for. So the rank asks for a declined payload if it has room after all.
While 256 or more payloads of up to 8 KB are left with their senders, new messages leave an eighth of the budget free. The rank fills that with the payloads that follow the ones it is receiving, so a sender
that is far ahead costs no round trip for each message. That takes room: behind a budget that is full of messages which stay unreceived, each is fetched after its match.
A rank with 131,072 envelopes yet to read has its senders held back, as at the cap. Sockets are always read to their end.

## At the cap on envelopes

An eighth of the cap is reserved, in equal shares for the machine's ranks, so a flooded rank can't take its neighbours' room. Nor can a further
endpoint, which has none if it is opened at the cap, nor the messages that are claimed there, which count only as requests. Senders
are held back by machine: while a rank is at the cap, a send to it from a quiet rank of a flooding machine waits for its receive too.

A receive, probe, claim or collective that waits is never blocked by the cap, and the order of matching holds. The held machine is told what it waits for, and looks that up in an index.
That takes one round trip, or two if envelopes are on their way. The sender's agent keeps about 70 B for each message that is held back, 30 B for each of up to seven further masks, and 60 B for each such receive.

- A probe or claim says `no_message`, and a receive `cancelled`, only once the held machines have looked. That may take a round trip longer than its timeout, or half a second, once, if such a machine is silent.
- A cancelled or dropped receive takes no message that the rank had not turned away before, so in a loop of them the second gets it. That one's timed wait goes on until the held machines have looked: for a round trip, or half a second if one is silent.
- The nearest machine's message wins a wildcard. A machine whose message has come too late three times in a row gets the next one, and the others wait for its answer. If it has fallen silent, that takes up to 50 ms, or longer on a link of over 50 ms.
- A cancel or a drop ends at once while 256 others wait, and so does the cancel of a receive once a return is acknowledged.
- A probe or claim that doesn't wait fails with `envelope_limit` if it finds nothing while senders are held back and there is no room. With some room, it waits for them to look.

## When the heap is empty

A message that has been acknowledged is not lost for want of memory. Each process has a reserve of three budgets and 12 MB, which is 36 MB by default, 204 MB at most, and no more than a sixteenth of `ulimit -v` or `ulimit -d`.
It takes only addresses until the heap fails, and the heap refills it afterwards. Under `ulimit -v`, Orrery's allocator takes addresses only as it hands them out, up to half of the limit.

| Of the reserve | The rank |
|---|---|
| Under a third is used | Works as usual. A full budget of payloads fits. |
| More | Counts as being at the cap on envelopes. A new receive, probe or claim fails with `system`, unless its message is there. |
| An eighth is left, or too little to set a lost peer's messages aside | Leaves its messages and events with the agent, until there is memory again or it stops receiving. A cancel of a receive then takes effect at once, and a new send or access fails with `system`. Earlier ones still end, with `system` in place of a peer's loss. After 3 s, the receives and collectives that wait for a message fail with `system`. |

## What a flood costs

`orrery bench incast` has 1,000 ranks on 125 machines push at one receiver, while a bystander on its machine talks to one of the senders.
Growth is the peak of resident pages and page tables, with shared memory counted in both processes. It takes one to two minutes.

The limits are 24 MB of growth for one message of 64 KB from each, and 96 B for each further envelope. `--machines`, `--ranks-per-machine` and `--scale` shrink the run, and the cap with it unless
you have set one. While a rank receives a million messages at full speed, its neighbours' round trips can take twice as long.

An envelope takes 53 B. A deep queue has a view for each shape of receive that keeps searching it, up to the eight last used, at 8 B an envelope and 12 to 15 B
a distinct key, until the queue is empty. With any one shape that is at most 77 B. With exact, any-source and any-tag receives together it is 93 B if all senders use
the same tags, and 85 B if no two do (`tests/core/match/footprint_test.cpp`). Further masks can pass 96 B, and so can a queue of distinct tags in which
one tag is shared by many senders: matching stays quick, at the cost of the memory. A queue starts its first view at 4,096 envelopes. A receive of a shape that has none
walks the queue, which takes some milliseconds among a million, and that rank's later calls wait for it. Other ranks don't. Each context with waiting messages also takes about 3 KB.
A queue in which an MPI send has been cancelled also has an index by sequence number until it is empty, which is as large as a view with distinct keys.

## Groups

The agent forgets a group's members when the group is dropped. It and the library each keep 64 B for a context whose collectives have failed, for as long as the
endpoint lives, since a member may come to it however late. Consecutive contexts that blame the same member share those bytes.

The library also remembers which groups have had a collective, since one may be made again after a loss. That takes about 200 B and 12 to 24 B for each member, once for each different list of members,
and 80 B for each block of 64 consecutive contexts in which that list has had one. Consecutive blocks that are full share those bytes. When a member is lost, the list goes, and the agent keeps those blocks too.

[Segments and staged messages](collectives-in-shared-memory.md#within-a-machine) take a quarter of the send pool at most. An endpoint maps the pool of each one that has a pair ring to it, which takes addresses but no memory.

A group that has had a collective keeps 12 B for each member, its last 16 schedules, and the scratch of its largest collective so far, until it is dropped. Reductions and scans go in segments, so their scratch is some tens of MB at most,
whatever the length, and a broadcast has none. Short blocks take up to one copy of all blocks, or five in an alltoall among equal machines. An alltoall in place takes one copy of its outgoing blocks.

A call that finds the heap empty fails with `system`. Events about the job's ranks and 256 further peers have a reserve of their own, and others share the process's. Posts that find no memory even for
their refusal share one request for each operation, so of their cookies only the last is given.

## Buffer-only sends

The copy of a buffer-only send is kept until the message is delivered or its peer is reported lost, which can take 5 s. So that a dead
peer doesn't block sends to live ones meanwhile, only seven eighths of the budget are first come, first served. That is all that a
program with one peer can use for several messages. Past it, a peer may hold what would be left free, divided by the number
of peers that hold anything. A message counts as at least 64 B.

| With the default of 64 MB, after filling the budget for | A live peer can have under way |
|---|---|
| one dead peer | 2.6 MB |
| 8 dead peers, in turns | 819 KB |
| 8 dead peers, one after another | 182 KB |
| 32 dead peers, one after another | 14 KB |

A longer message gets `try_again` until the loss is reported. `send` needs no budget.

When nothing else is held, as after a `flush`, one message may take up to the whole budget. The other peers then keep their shares only as far as the budget
reaches, which may be not at all, until it is delivered or its peer is reported lost. A message longer than the budget is always refused.

The copies' pages are kept for later sends. A rank that mixes short and long messages may so hold up to about twice the budget.

## Registered memory

A pull needs both ends registered. A transfer registers only the 1 MB chunks under its slices in flight, and they stay in a cache until their room
is needed. A slice that finds no room is copied at once. An exposed region counts in full until it is withdrawn, and waits for its room only behind the slices that are in flight. A registration belongs to the
machine, and serves any peer. Nothing is really locked: the budget is Orrery's own account, and a network profile charges the time.

`orrery bench pinning --network infiniband-100` has eight ranks of one machine cycle through 12 GB of blocks, half sent and half received.
In each cycle a quarter of the blocks get new pages, by `free` and `malloc`, `mmap` or `madvise`, mostly at the same address. It runs two jobs, the
first with no budget, and needs 16 GB. `--scale` shrinks the blocks, and the budget unless you have set one.

`throughput_vs_unlimited` compares those two jobs, so it needs a host whose load is steady.

## When memory is freed or remapped

Every transfer reaches the pages that lie at its addresses at the time. A card registers the allocator's memory anew once some of it has been freed.

| You | Orrery |
|---|---|
| Free or remap a buffer after its transfer, and use the address again | Moves the new pages. |
| Map new pages under an exposed region | Reads and writes reach the new pages, under the same key. |
| Unmap under an exposed region | Accesses fail with `bad_buffer`, until something else is mapped there. |
| Free an `Allocation` under an exposed region | Reads give zeroes, or what has been written since. The allocator doesn't hand it out again before the withdrawal. |

So a key reaches whatever comes to lie at those addresses. Withdraw a region before you free it. The tests are in `tests/rank/conformance/registration.cpp`.

## Where `process_vm_readv` is denied

The agent finds that out when a rank attaches, or later if the rank makes itself undumpable or its main thread ends, and uses the rank's own descriptor for `/proc/self/mem`. Nothing waits for the application. The conformance
suite runs under a seccomp filter that refuses both calls, including its cases in which neither rank calls the library.
That way in ignores the pages' rights, as a debugger does, so the agent looks them up for each access. Before Linux 6.11, each look reads all of the rank's `/proc/self/maps`.

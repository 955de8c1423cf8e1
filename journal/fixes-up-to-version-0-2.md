# The fixes up to version 0.2

This list was the changelog while the bugs were being fixed. It had grown to 10,000 words, in which a user could not find what to change, so the changelog now keeps only gains and upgrade steps. Each fix has a page under `bugs/`. Some lines on speed were overtaken later.

## Collectives

- [Each collective](../docs/collectives.md) has a form that returns a request, and finishes while every rank computes. Reduce, scan, reduce-scatter, gather, scatter, alltoall, blocks that vary, a sparse exchange, `split` and `duplicate` are new, in C++ and C.
- Reductions take integers of 8 and 16 bits, complex numbers, products, logical and bitwise operators, locations, and operators of your own. An allreduce no longer needs a copy of its values. It may group a floating-point sum differently than before.
- Members that disagree on the collective, root, type or length get an error, where they used to hang or get wrong values. A broadcast of over 64 KB now waits for all members to enter it.
- Within a machine, collectives [go through shared memory](collectives-in-shared-memory.md#within-a-machine).
- `orrery status` names the collective in which ranks wait, and who has not entered it. `orrery bench collectives` is new.

## MPI

- Orrery builds against Open MPI 5.0 as well as 4.1, and so on Debian 13.

## Recovery

- `Team` and `Generation`, in `<orrery/team.hpp>` and `<orrery/team.h>`, let a job [outlive lost machines](../docs/recovery.md), with spares and checkpoints in memory. `orrery run` has
  `--on-failure recover` and `--spare-machines` for it, and `examples/galaxy` uses it. `Generation::agree` gives all survivors the same outcome, and `orrery status` lists recoveries.

## Wire and ABI

- The wire version is 10, so this version and earlier ones refuse each other ([docs/wire.md](../docs/wire.md)).
- The control stream has the new frames obituary, recall, search, pass and last word, and three more atomics. Other frames have fields for collected payloads, late answers, probes, missing lanes and the fate of leavers. A closed context carries both ends of the loss.
- The handshake's proof covers who gives it, and where. Beats carry the job's status and the order to stop, and may come from another port than their agent's.
- The agent has the new commands `close_contexts` and `break_groups`, and the reports `acquaintance` and `vacancy`. Each channel has 1 MB more, and each endpoint hands its agent a send pool. An agent leaves a ledger to its successor.
- An address tells of the last leave in its slot.
- The upper 16 bits of MPI's tags count the uses of a communicator's number.
- The soname stays `liborrery.so.0`. The atomics `load`, `accumulate` and `store` are new, and so are `orrery_claim_receive` in C, and `Endpoint::stop_receiving` and `PeerEvent::never_heard` in C++.
- `Group::start_probe` and `orrery_start_probe` give a probe that can be waited for, announced and cancelled like any request.
- `Request::cancel` takes back a send in the contexts that MPI uses, 0x7e000000 to 0x7effffff.

## Speed

- Messages of up to 128 KB between ranks of one machine go through [rings of their own](../docs/data-path.md#pair-rings), and no longer through the agent. So do the bytes of longer ones while both ranks wait. The rings take up to about 2.5 MB for each rank.
- Two ranks of different machines that wait for each other's messages get [a TCP connection of their own](../docs/data-path.md#direct-connections) for those of up to 128 KB. A rank then has up to 34 more descriptors. A buffer-only send that no flush has covered, as after `MPI_Send`, may now wait while its sender is stopped, for example at a breakpoint, if that connection is full or breaks or the receiver lacks room. Flush first, or set `ORRERY_DIRECT_CONNECTIONS=off`, which does without these connections.
- With a rank on every core, Larkspur's step is quicker than under Open MPI and MPICH, with the checksum on ([docs/results.md](../docs/results.md)).
- Each rank matches its own messages, so a receive, a probe or a cancel no longer passes through the agent.
- A small copy to or from a rank's memory costs the agent no switch of threads, and a rank's reads in one round share a system call. The agent no longer has a thread for each rank.
- A post from the allocator's memory makes no system call either. Pages that were mapped over an `Allocation` are used, where the call was refused.
- Floods of halos, and hundreds of large messages at once, cost far less.
- On a crowded host, far fewer blocks are late. An agent whose ranks have no cores of their own has four more threads for that, so raise a tight `ulimit -u`.
- Opening an endpoint while its process frees a large `Allocation` no longer stalls the agent.
- Before Linux 6.11, a long message no longer takes longer the more mappings its process has.
- A small read from a rank of the same machine goes through the agent, like any other. It is slower, and no longer hangs in a slow page of a stopped owner.
- Large writes within a machine take two copies, unless both ends are from the allocator.
- Large messages no longer get a head start on slow links, which made halos late. Nothing of one moves before its receive is posted.
- In jobs of more than 10 machines the eager limit falls with the job's size, to 8 KB from 320 machines on, so that many machines can't fill one port. A send of up to 64 KB on a calm link still needs no receive.
- With a round trip of up to 4 ms, a burst takes more round trips to reach full speed. On longer links windows grow more slowly, and a machine that has exposed a large region dials its lanes ahead.
- A flood is indexed as it arrives. Beyond a rank's first 64 contexts, a waiting receive or message costs a lookup more.
- MPI's windows are slower, and each step of making one sends a message between every two members. In `MPI_Gather` on Open MPI's own transports, each rank waits until the root asks for its part. That call, `MPI_Allgatherv`, `MPI_Allreduce` and `MPI_Ireduce` are slower with many ranks or long data.
- MPI's files have no collective buffering, so many small interleaved parts are slower. Writes with small holes take more system calls, each access in atomic mode takes a lock, and nonblocking calls do their work before they return.
- With a rank on every core, the agent spreads its work evenly over the cores and serves small operations in batches. Blocks within a machine take one copy.
- Blocks interrupt only a few computing ranks at a time, which makes them and their checksum cheaper.
- On hosts whose default is BBR, connections no longer keep its pacing timers. `ORRERY_HOST_CONGESTION_CONTROL=on` keeps the host's choice altogether.
- On a host with far too few cores, large transfers between machines take about a third of the time that they did.
- A payload of up to 8 KB that has stayed behind in a backlog is placed as an eager one is, and no longer costs the agent a write of its own.
- An agent no longer slows down for each endpoint that has been closed.
- An agent no longer walks all of a rank's contexts at every tick.

## Messages and one-sided operations

- `sleep_in_waits` keeps a helper thread from spinning on a core that computes, and from lending that to the agent.
- **[Strided and listed buffers](../docs/strided.md)** for sends, receives, reads and writes, in `<orrery/layout.hpp>` and `<orrery/layout.h>`. They advance without calls, and take no copy of a large message. `read_many` and `write_many` put a list of accesses behind one request.
- Dropping a receive that has matched, or a large read, no longer waits for the whole transfer.
- A send to a rank that had died while its agent was paused could succeed when the agent woke. It now fails.
- A message that is being fetched is no longer delivered once the address of its sender's successor has told the receiver of that death.
- A claimed message stays with its claim while its sender is lost and resumes. It used to go to another receive, out of order. A `Claim::receive` that fails can be made again.
- A connection reset could make a large remote write store some of its bytes twice. It no longer does.
- Once a rank has been told that a peer is lost or has left, no write that the peer had under way lands in its regions. If one has begun to land, the two machines replace their connection.
- Once an address has told a rank of a peer's successor, writes and atomics of the predecessor no longer land in its regions.
- The address of a rank that was restarted under the same agent makes its predecessor lost at once, as that of a machine's later start does, unless its leave is unfinished.
- After drops at the cap on envelopes, `wait_all` passes its timeout by half a second at most.
- If a peer's stop or death is reported ahead of a slow or cut connection, its messages, writes and atomics that were still on their way fail, and no longer take effect afterwards.
- Within a machine, a dead rank's stuck write no longer lands after its loss has been reported, and a block that is stuck in a neighbour's page no longer hides that neighbour's stop.
- If a leaver's machine is lost while its write is stuck in a slow page, no operation with it fails before that write has landed.
- A collective that blames a member on another's word now waits for a write of that member which is stuck in a slow page here.
- Receiving a claim of a dead incarnation fails at once, though a write of its successor is stuck in a slow page.
- A rank is not reported back while a failed write or atomic is still stuck in its memory. What a rank posts while it is held up starts afterwards, and a bad buffer then takes no confirmed message.
- An agent that is stopped just before a write to a rank can no longer write into another process that has got the dead rank's id.
- The key of an endpoint that has gone can no longer come back to life for a reader on the same machine, and the agent leaves alone a process that has a dead rank's id.
- A program whose standard output or error is closed no longer prints into its own messages. The library keeps those numbers occupied.
- Each call checks the whole of its buffer, every time. A receive into a bad one no longer destroys its message or blames the sender, and a page that was good once no longer crashes the library.
- A small receive whose buffer is unmapped or protected after the post fails with `bad_buffer`, and no longer crashes. The error says if its message is lost.
- A bad buffer whose copy is also slow no longer destroys a message that was set aside during a loss, or one whose first copy had been slow.
- Where `process_vm_writev` is denied, receives, reads and writes no longer pass through read-only or inaccessible pages.
- A buffer that the program has mapped over an `Allocation` fails with `bad_buffer`, and no longer moves the old pages.
- Pages that are mapped over an `Allocation` after its post or exposure are used, and an `mprotect` is heeded. That holds whether or not the rank makes a call in between, and in the middle of a large transfer.
- An `Allocation` that is freed before its requests or regions is not handed out again until they have ended.
- `orrery_claim_receive` receives a claimed message and keeps the claim, so that C can ask again after a loss. `orrery_receive_claimed` discards the message if it fails. In libfabric and MPI, a claim outlives a call that is refused.
- A claim whose receive has failed with its sender's loss repeats that error, and no longer gives `bad_argument`.
- A claim whose fetch has met the loss of a leaver's machine says `peer_left` when it is asked again, and no longer `peer_unreachable` for good.
- `take_finished` no longer gives the cookie of a request that is being dropped.
- Dropping a send that waits for a new agent to be met no longer hangs.
- In C, a count that is absurdly large gives an error. It used to wrap round or throw.
- A call that runs out of memory fails with `system`, and no longer throws.
- A page that userfaultfd has yet to bring in no longer gives `bad_buffer`, also where `process_vm_readv` is denied.
- Many thousands of reads or receives that their source refuses fail promptly.
- Large transfers are copied where seccomp refuses `splice` or `vmsplice`. They used to hang or fail.
- Completions are ready at the first look however many operations are posted. Those past the 8,000th used to wait for a call.

## Groups and collectives

- A collective that has failed reports so at once, even if a second fault has stalled one of its messages.
- Collectives no longer give wrong values or hang after a group has grown, or where two groups share a context.
- Equal groups are one group for their collectives, however often each member makes them anew. A collective no longer fails with `try_again`.
- Every live member learns that a collective has failed, however late it returns or starts, and a collective in a group of addresses notices the death of any member.
- A restarted root's broadcast no longer succeeds in a group that its death has broken. A part of a collective that comes before its sender's return has been acknowledged is confirmed only when it is received.
- A collective's context is closed when a member resumes whose part from before its loss is still waiting. That part used to stay for good.
- A collective's error names the right member. It no longer names one by its rank in another group of the context, a healthy one on the word of one that was cut off, a survivor that has left because of the culprit, or nobody in a group across jobs. A member that doubts the blame asks the culprit, for up to 0.5 s.
- A member that was stopped, or whose machine was paused, blames itself for a broken group, and no longer a sound member, on links with a round trip of up to 0.4 s. After a short pause it does not blame itself for a machine that hears nothing, or for a cut of TCP alone.
- A leave waits up to 250 ms for a failed collective's word of the culprit to reach its partners. If that is too short, the news of the leave carries the word.
- A collective that fails for a member that is leaving names that member everywhere, also where another member was lost earlier.
- A broken group of addresses names its culprit once that has been added, and no longer `no_rank` for good.
- A wildcard fails for the members of all groups in its context, and for no others. The agent forgets groups that are dropped.
- A wildcard no longer misses the loss of a member of an idle group after an agent's replacement, or of a group that was made after its own had been dropped.
- An address on a machine that has just rejoined is no longer refused as dead. Making the group waits for that machine's answer.

## Leaving, restarts and new agents

- An agent says so when a firewall passes TCP but no UDP. On Linux 5.3, a path that drops large packets gives its errors within 5 s.
- A large job survives the failure and return of a quarter or half of its machines at once. It used to drown in its own heartbeats, so that live ranks lost each other.
- No write or atomic of a rank lands after its target has made a group of its successor's address, even if that rank was killed in its leave.
- The messages of a rank that left cleanly stay receivable when another process takes its place. That successor is reported as `restarted`, with no loss.
- A transfer from a rank that left no longer hangs, or lands late, once that rank is restarted. Operations that reach its successor fail with `peer_left`, and its messages outlive any number of restarts.
- A new agent takes over a ledger from the one that died. Further endpoints keep their places, a rank that had left or stopped is not revived, groups of addresses and peers in other jobs work again, and `resumed` and `restarted` are told apart correctly.
- A leave refuses the buffer-only sends that other threads make meanwhile, which it used to lose.
- `flush` reports a loss without waiting for sends to live peers, and every flush that is under way reports it, as does the next of the thread that sent. A second `leave` gives the result of the first.
- A `leave` that has met a failure ends within 5 s of the call, even if another machine fails meanwhile.
- A leave no longer fails between two harmless cuts while other bytes get through, nor is it late after its agent's pause in a job of over 64 machines.
- A rank that has left is no longer reported lost when its machine is switched off, even to machines that it had no business with. Its leave now waits for its machine's neighbours.
- A rank that left cleanly and was restarted is no longer reported as dead to a machine that missed several such leaves, or is of another job.
- Under `--on-failure restart`, a rank that returns a failure from `main` can rejoin. Its peers get `restarted`.
- A wildcard no longer waits for ever for the successor of a rank that left and then failed. It fails if that successor's machine is lost, or if its message has waited 3 s for the `restarted` event to be acknowledged.
- A rank that left and ended well fails no wildcard even if its machine rejoins and its successor's event is not acknowledged.
- Under a new agent, a wildcard fails with `agent_lost` for a member that had left, until the survivor acknowledges its own loss. Such a leaver is reported lost if its successor comes before then.
- A rank's death is reported even if its successor has left before the news could come, or its predecessor had left and a cut hid the rest.
- A rank's death between two leaves is reported also if its machine's agent is replaced before the news gets out.
- `Endpoint::stop_receiving` lasts through a replacement of the agent, with no moment in which a send succeeds. It returns only once the agent refuses messages.
- An agent no longer keeps the unfinished sends of endpoints that have left, while their receiver is at the cap on envelopes.
- An endpoint of another job is no longer reported dead because its address arrived ahead of the news of its restart.
- A peer that has the name of a job long gone is no longer reported with that one's incarnation, or as `restarted`, after an agent's replacement.
- `Endpoint::open` no longer fails for good after 65,535 endpoints on a machine. A new endpoint on a machine that has rejoined is no longer taken for the successor of an old one.
- A server can be reached by any number of jobs that leave cleanly: past 16,384, its agent uses their machines' names again.
- A machine no longer goes back to an older start of another, where stopped clocks hide the order of the two. The job stays divided over that machine until it is started again.
- A start that `--rejoin` has replaced no longer asks to be started again because another replaced start can't reach its successor.
- Machines that have rejoined at new addresses find each other by multicast if no live agent knows both.
- `Job::restarted()` is false in a rank's first run, even if the agent was replaced before it joined.

## Errors within 5 s, and false losses

- A harmless cut some 4 s after a rank's death no longer keeps two machines from reconnecting, which could end in a false loss.
- A restarted machine learns of an old death within 5 s also if it has posted to that machine before hearing from it.
- A restarted rank that comes back from a long stop no longer costs its machine a connection, which could make a transfer late.
- A pause during a cut no longer makes a machine miss the lull before the next outage, which could end in a false loss.
- A machine that wakes from a pause no longer makes two others lose each other, which it did if the pause had begun at a certain point in its agent's round.
- After a pause that stopped a machine's clock, its errors for a peer that was silent already come up to 0.3 s sooner. They could miss their deadline.
- A lull between two harmless cuts is used also when an old acknowledgement arrives in it.
- The 5 s deadline now holds for a rank that dies or stops behind a cut or a pause, and for any number of endpoints on a machine. A machine that was paused itself reports within 0.5 s of waking.
- A rank that is stopped before it joins is reported within 5 s, like any other stopped rank.
- The stop of a rank that has just been restarted is reported in time though its machine is paused twice.
- A rank that is declared stopped also loses the peers whose new agent has not been met yet. Its sends to them could go ahead, and fail with no event.
- The wait for a new agent to be met counts against the time of its link, so an error there comes within 5 s.
- A cut of TCP alone fails a receive, or a send that waits for its match, also on an idle link. Such a link now carries a probe every 0.3 s, or 1.2 s in a large job.
- An error comes within 5 s also where only TCP is cut, or where a path drops large packets and some heartbeats. A first contact finds the lulls between short cuts.
- On a path that drops large packets only, operations fail within 5 s instead of 15, with a round trip of up to 350 ms. The error says that small packets pass.
- On a slow link, slices that are still under way no longer hold back the error for a dead or stopped peer. The connection is replaced after 4.4 s.
- On a slow link, the transfers that a rank's stop has failed end in time also if the rank resumes soon. The two machines then replace their connection. That includes small transfers, whose bytes go in the control stream.
- A pause of its machine, with or without a reset before it, no longer makes a stopped rank's errors wait for a slow link.
- Each connection is judged by the bytes that it carries. One dead lane no longer hangs a block, and neither a slow link nor refused reads make machines give each other up.
- Cuts of up to 2 s that follow each other after as little as 0.5 s cause no error. With a round trip of up to 450 ms, a cut of 2 s no longer loses a peer.
- A receiver hears up to 0.25 s sooner that its sender has given up a stalled link.
- A brief cut that closely follows a harmless outage no longer loses the peer, and `leave` no longer fails for another job that ended before it was reached.
- A dial that a cut has swallowed is repeated as soon as a heartbeat shows that the cut has ended. A harmless cut and a harmless pause could add up to a loss at first contact.
- An agent that has just been replaced no longer gives up another job in a harmless cut.
- A first contact no longer fails for a stop that was over before it.
- After a pause of between 2 and 3.5 s, other machines get 200 ms to answer before they are lost, so a member no longer names itself for one that was cut off meanwhile, even with a send outstanding.
- A rank that computes in thousands of threads is no longer declared stopped. A paused machine no longer gives up a first contact on waking.
- A rank whose main thread has ended, or that has made itself undumpable, is no longer taken for dead.
- A connection that is repairing a gap is no longer taken for stuck, so a link of 64 kbit/s with a short queue works.
- A machine that sends only a few small messages against a backlog on a slow link no longer loses its live peer.
- Many senders to one slow port are far less often reported lost. A connection gets ten round trips, up to 2 s, before it is replaced.
- A lane that the other end has reset, as after a damaged handshake, is no longer taken for a path that drops large packets, which lost a live machine.
- A dial that fails is repeated at once, up to three times, instead of at the next tick.
- Lost machines are met again whatever the rhythm of later cuts. They get an eighth more pings, and twice as many for a second after a cut.
- Heartbeats for dead hosts, which wait for ARP, no longer crowd out those for live ones.
- A network that repeats datagrams no longer keeps a flood of notices alive.

## Slow pages

- A slow page no longer delays its rank's calls, its blocks, or its own small sends and writes. Accesses to that rank wait there in turn, and cost no further round trip.
- A slow page, a long `mmap` or a crash with a large heap no longer stops the other ranks of its machine, or gets their agent killed.
- Other ranks' blocks, messages and atomics no longer wait for a slow page. One that takes over 20 ms in a transfer between machines costs a new connection. A `collectable` payload may have 256 KB.
- A rank whose page is slow to come in gets the errors and events that don't depend on that page in time, and what it posts meanwhile starts.
- A rank's slow page no longer keeps a killed agent from ending, which held back the errors of every rank of its machine.
- A stream of accesses to a rank's slow pages no longer keeps that rank's calls, its blocks and others' accesses waiting until it stops.
- An atomic, or a small message, read or write, ends even if its page is evicted again before each try.
- On a long link, small accesses to slow or untouched huge pages no longer cost a round trip each. After a slow page, an access no longer waits for a read that has already been served.
- An atomic that is stuck in a slow page no longer delays those on other ranks' allocations, nor any if that page is private.
- Slow pages no longer get the agent killed once the threads have run out.
- Small writes to one rank's untouched huge pages no longer keep the other ranks of its machine waiting for all of them.
- A rank that dies, leaves or frees with gigabytes of `Allocation` no longer stalls the other ranks of its machine.

## Late transfers

- A halo no longer waits for a backlog of small messages. Their payloads follow their envelopes, and their sends still need no receive.
- A short read, write, atomic or fetched message no longer waits for all the longer ones that were posted before it.
- A small message no longer waits behind a whole window of fetched payloads in the control stream.
- A small message is no longer late behind the envelopes of messages of 8 to 64 KB that are pulled or pipelined.
- A burst of eager messages of up to 64 KB no longer goes one to a round trip at some lengths, which made the messages behind it late.
- With a round trip of up to 4 ms, halos are no longer late when hundreds of machines send bursts to one.
- On a long or slow link, an acknowledgement no longer waits behind up to 2 MB of the other machine's small transfers.
- For a few seconds after a rank's restart, a failed transfer with its successor no longer costs the link its connection, which made other transfers late.
- Senders or receivers that have just been cut off no longer hold up the transfers of live ones.
- At the cap on envelopes, a receive, probe or claim is no longer late for a message far back in its sender's line. The sender looks it up in an index, which takes about 70 B for each message that is held back.
- At the cap on envelopes, a loop of probes that each wait for less than a round trip finds its message. So does one of claims, or of receives that are cancelled or dropped. Each that finds nothing may take a round trip longer than its timeout, and the wait that follows a drop may go on until its message has come.
- Further endpoints and claims no longer take a rank's share of the cap on envelopes. A payload that is too long for a small budget no longer holds up later sends, and `expose` no longer waits for a neighbour's stream.
- Many tag masks, or news of many peers beside many receives, no longer freeze an agent until its ranks kill it. The first receive in a deep queue no longer waits for an index.
- The loss of many machines at once no longer freezes an agent that has many operations under way with others.
- News about a peer looks only at the contexts that it concerns, and no longer stalls an agent whose rank waits in very many.

## Limits of the host

- Jobs run under `ulimit -v` and `ulimit -f`, and with any amount of thread-local variables. An agent that is refused a thread or a descriptor no longer aborts, or hangs a local block.
- An agent that is short of descriptors makes do with fewer lanes, closes idle ones, and moves blocks in its control connections, instead of stalling or losing live machines. It warns if that is not enough.
- An agent that has no descriptor or address space left refuses a process at once, and the error names the limit.
- Under a small `ulimit -v`, an agent keeps its address space for itself. One that runs out of memory names the limit, and no longer aborts.
- Under a low `ulimit -v`, the agent's threads have small stacks, so its ranks are no longer refused by chance.
- Under a `ulimit -v` of less than 256 MB, hwloc loads no plugins, which left the PMIx server no room under some limits.
- `mlockall` no longer makes all of the allocator's address space resident.
- A rank under valgrind no longer fills the memory at its exit. The build needs the package `valgrind`.
- Under a network profile, a lane that gets no descriptor for its timer no longer hangs.
- An agent with a warning to give no longer freezes or aborts if its standard error is stalled or full.

## Security

- Other users of a machine can no longer freeze an agent through its local socket, block `Endpoint::open` by taking that socket's name, or plant an `orrery-agent` for the library to run.
- Other users of a machine can no longer abort an MPI job, or stall its start, through the launcher's PMIx port.
- An MPI job of one machine opens no port. In a job of several, only the job's own hosts can reach the ports of Open MPI's TCP transport.

## The launcher

- A start that `--rejoin` has replaced can no longer stop the job or give it its status, and output that is lost after the last rank has ended fails every launcher.
- A machine 0 that `--rejoin` has replaced can't stop the job or give it its status, and on one host neither can a killed machine that has come back.
- A launcher whose machine had finished and was cut off no longer exits with 0 while a machine that rejoined later still runs.
- A cut of up to 15 s no longer gives the status 1 to a job that has ended well, or keeps an order to stop from a machine. Under `continue` and `restart`, launchers wait that long for a machine that has just died.
- Under `stop`, a cut of under 15 s no longer hides a failure's status from other launchers. If a machine is silent at a failure, they exit only when it is heard or has been silent for 15 s.
- The rank that is blamed is the one that left or died first, not the one that exited first. A stop waits up to 2 s for a rank that has just left.
- Under `stop`, an agent that is killed gives the job its status, and no longer a rank that failed of it.
- Under `continue` and `restart`, a rank's failure is named and counts though a stop comes while another process holds its output.
- An MPI rank that is killed is named as the job's first failure, though its peers abort before its process has ended.
- Under `continue` and `restart` the agents carry the order to stop too, so a crash loop or `MPI_Abort` stops every machine also after a long cut, a rejoin or the loss of machine 0.
- A reset between launchers no longer ends a job or its meeting, and a frozen machine stops the job after 15 s. Machine 0 listens at `--meet` for as long as the job runs.
- Launchers find the lulls between harmless cuts, and no longer stop the job for a link that flaps.
- An agent that dies or is frozen while it holds the order to stop, or may have to bring it, is replaced, also if no rank is attached. Its successor carries the order.
- An agent that dies after its last rank is replaced too. One that dies in the last farewells no longer changes its launcher's status.
- An agent that is frozen after its ranks have left is killed 10 s after the last has ended, and no longer hangs the job.
- A launcher with a new secret waits for the last job at its `--meet` to end, instead of giving up.
- Output that can't be written fails the job, a stalled reader no longer keeps a job from stopping, and the last lines of different ranks no longer run together.
- Output that a rank sends through a filter is no longer cut off at the job's end. A background process that holds a rank's output delays that end by `--grace`.
- A slow reader no longer uses up the grace of a rank's filter, which cut the output off with the status 0.
- A failed rank's filter gets 2 s to print its last words, and so does, in a stop, that of a rank which has ended. A process that holds such a rank's output delays its restart or the job's end by that much.
- Lines that end in CR LF stay whole. A carriage return ends a line only on a terminal, so in a file or a pipe a progress bar waits for its newline.
- `--grace` holds for a program behind a wrapper script, and when one signal goes to every process of the job. A launcher's agents ignore INT, TERM, HUP and QUIT.
- An agent that ranks have started ignores INT, TERM, HUP and QUIT too, so that they can write a checkpoint at Slurm's time limit. All agents ignore USR1 and USR2.
- A job of several simulated machines survives Ctrl-Z for any time, also if its ranks run under a debugger. Ctrl-Z suspends every process that a rank has started, and no longer uses up the grace.
- A SIGCONT just after SIGTSTP no longer leaves the job suspended.
- Ranks no longer kill their agent for a flood of datagrams on a crowded host, for suspensions in quick succession, or when the launcher is slow to suspend them.
- Under mpirun and srun, a rank whose join fails, or that dies before it has attached, no longer leaves the others waiting.
- Under srun, a join ends the step if another task of its node has ended without joining.
- A rank that ends before `MPI_Init` stops the job instead of hanging it, and `MPI_Init` works after `Job::join` under mpirun and srun.
- MPI ranks that `orrery run` starts from an sbatch script or under salloc no longer each run as a job of their own.
- The agent of a program that was started by itself exits at once if the program dies in its join.
- `orrery run` passes arguments in brackets unchanged also without `--`, and reads `010` as ten.
- `orrery run` refuses a `--machine-index` that no job can have, and says so when it lacks descriptors.

## MPI: messages and collectives

- `MPI_Init` takes a ninth of the processor time where ranks outnumber cores. Over Orrery, a job of over 64 machines no longer links each to every other, and in a world of over 128 ranks a loss no longer has each tell every other.
- Over Orrery, a message costs less, a long wait sleeps, and the text of `MPI_ERR_OTHER` names the ranks that are lost.
- Over Orrery, a non-contiguous message of 1 MB or more takes no copy, and advances without calls.
- Jobs run on hosts that meet over IPv6, or have container bridges or several addresses on one interface. `MPI_INFO_ENV` and the locality of bound ranks are as under `mpirun`.
- On both paths, reductions are right for `MPI_UNSIGNED_LONG`, `MPI_OFFSET`, `MPI_REAL16`, `MPI_COMPLEX32` and one-byte types from `MPI_Type_create_f90_integer`. So are vectors with a stride of one byte backwards, structs with an empty member, an `hvector` of more than 2^31 elements, and numbers of 16 bytes in `external32`.
- On both paths, a nonblocking collective beside a pending `MPI_Comm_idup` no longer gets wrong values, and making another communicator then no longer hangs.
- On Open MPI's own transports, a restarted `MPI_Bsend_init` sends the new data, a message that is too long always fails and stays within its buffer, and a probe beside other threads gives the right status. `MPI_Comm_create_group` works beside a wildcard receive, any communicator can be freed while it is in use, and threads can make intercommunicators at once. On both paths, threads that share a core no longer lose a time slice in each wait.
- Over Orrery, a receive from `MPI_ANY_SOURCE` no longer hangs after a loss that only `MPI_Comm_dup`, or a request that the program has not waited for, has met.
- Over Orrery, collectives and `MPI_Finalize` end within 5 s of a loss. `MPI_Comm_create_group` and `MPI_Intercomm_create` fail at every member, instead of hanging.
- Over Orrery, a late message of a freed communicator no longer reaches the next one.
- Over Orrery, `MPI_Bsend`, `MPI_Isend` and `MPI_Start` fail when the rank's requests are used up, instead of dropping the message.
- Over Orrery, an `MPI_Ssend` fails if `MPI_Comm_free` or `MPI_Finalize` discards its message. So does one that arrives for a freed communicator while its receiver waits in `MPI_Finalize`.
- Over Orrery, `MPI_Waitall`, `MPI_Testall` and `MPI_Testany` report the failure of a persistent request, and `MPI_Request_get_status` that of any. `MPI_Waitany` and `MPI_Testany` free only the failed request that they name.
- Over Orrery, two calls of `MPI_Intercomm_create` whose tags differ only from bit 29 up no longer mix, and a neighbour that is `MPI_PROC_NULL` is no longer taken for a loss.
- In MPI and the provider, the failure of a call that names one lost peer no longer counts as the report of another's loss.
- Over Orrery, a loss in `MPI_Cart_create`, `MPI_Graph_create` or the making of a distributed graph gives an error, and no longer a crash or a hang. `MPI_Dist_graph_create` uses all-to-all exchanges.
- On Open MPI's own transports, the launcher chooses its algorithms for `MPI_Gather`, `MPI_Allgatherv`, `MPI_Allreduce` and `MPI_Ireduce`, since the others give wrong values, hang or crash with some datatypes.
- `MPI_Dist_graph_create` no longer reorders ranks, which ended the job, and reductions no longer use Open MPI's vector arithmetic, which gave wrong results.
- An `MPI_Gather` with a part that is too long no longer hangs the other ranks, or leaves their parts to the next gather.
- On both paths, [collectives](../docs/mpi.md#collectives) no longer give wrong values, hang or crash with resized, empty or unlike datatypes, in place, between two groups, among neighbours or on one rank. `MPI_Ibarrier` on an intercommunicator waits for the whole remote group, and freeing a communicator no longer crashes its unfinished collectives.
- An `MPI_Gather` of nothing, in which some ranks name an empty type, no longer hangs or spoils the next gather.
- On Open MPI's own transports, ranks no longer run ahead of the root in `MPI_Gather` and fill its memory.
- `MPI_Dist_graph_create` with `MPI_PROC_NULL` at an end of an edge gives `MPI_ERR_RANK` instead of a crash, on both paths. The launcher sets `OMPI_MCA_topo=^treematch`.
- `MPI_Comm_spawn`, `MPI_Comm_connect` and `MPI_Comm_accept` are refused at every rank, where all but the root used to hang.
- Over Orrery, the wait for a cancelled send needs no call of its receiver's, and a send can be cancelled wherever it is in line, also past the cap on envelopes. A standard send whose bytes have left is no longer cancelled.
- `MPI_Cancel` of an unfinished send succeeds though the receiver has freed the communicator. A dropped message of more than 8 KB is reported to its sender.
- The cancel of a send is answered also while the receiver has yet to acknowledge the sender's return.
- Over Orrery, `MPI_Cancel` of a send to oneself is decided when it returns.
- Over Orrery, cancelling very many sends, or one amid very many, no longer stalls other ranks for many seconds, loses the job, or hangs a later send.
- Over Orrery, a rank that has used up its requests still answers `MPI_Cancel` and tells of cuts, and `MPI_Finalize` no longer takes time by the square of its unmatched receives.
- With threads, `MPI_Waitall` over Orrery no longer takes time by the square of its requests.
- `orrery run` sets `OMPI_COMM_WORLD_RANK` and the other variables that scripts get from `mpirun`.

## MPI: windows

- A shared window takes its pages when it is made, and gives `MPI_ERR_NO_MEM` instead of a later bus error if `/dev/shm` is too small. Under Yama, a window no longer spoils Open MPI's copies between ranks.
- MPI's windows use a one-sided component of Orrery's own, on both paths, since Open MPI's gave wrong answers and hung. A lost rank fails them ([docs/mpi.md](../docs/mpi.md#windows)).
- `MPI_Accumulate` and its like are right for `MPI_REAL16` and `MPI_COMPLEX32`.
- On Open MPI's own transports and under `--on-failure stop`, MPI's windows wait out a cut, a pause or a stopped rank instead of ending the job.
- Making a window fails instead of hanging if one of its members is lost. On Open MPI's own transports under `continue` and `restart`, each rank opens an endpoint in `MPI_Init` for that.
- A put to a lost rank after a failed `MPI_Win_fence` no longer fails later epochs among the survivors.
- `MPI_Win_flush_all` no longer fails for a lost rank that only an earlier epoch had.
- Over Orrery, `MPI_Finalize` no longer fails for a loss that a window has reported.
- Ranks that hold a window's lock for long no longer starve an exclusive request, or `MPI_Win_lock_all`.
- `MPI_Win_flush` and `MPI_Win_flush_local` accept `MPI_PROC_NULL`, and refuse any other rank that is out of range.
- A window can be made while an `MPI_Comm_idup` is under way.
- An MPI program may clear its environment before its first window.

## MPI: files

- On both paths, a write to an MPI file that doesn't fit fails, and a read past its end ends with the right count.
- Over Orrery, collective calls on a file fail after a loss instead of losing data or crashing.
- `MPI_File_write_ordered` no longer loses its writes to a sequential file with holes. The launcher sets `OMPI_MCA_fbtl_posix_write_datasieving=0`.
- `MPI_File_set_view` with `MPI_DISPLACEMENT_CURRENT` no longer has a file's earlier sections overwritten, on both paths.
- On both paths, `MPI_SEEK_END` finds the end of a view, `MPI_File_preallocate` no longer overwrites data, and `MPI_File_sync` no longer fails beside requests on other files.
- In atomic mode, a read no longer sees part of another rank's write, on both paths, even if it has over 512 MB or another thread closes the file. Nor do collective writes mix: the launcher sets `OMPI_MCA_fcoll=individual`.
- In atomic mode, an access no longer hangs behind the rank's own lock (`F_OFD_SETLK` included), nor a read on one large piece among many small ones. It waits for another rank's own `fcntl` lock only where it would under `mpirun`, or where no side file can be made.
- In atomic mode on NFS, a rank that holds a lock of its own no longer waits for a rank that waits for that lock.
- A file's shared pointer is Orrery's own on both paths, so threads that open one file no longer share one, and long names work. The launcher sets `OMPI_MCA_sharedfp=^lockedfile,individual`.
- Opening a file no longer sets back the shared pointer of another handle of that name, on both paths, or hangs behind a stopped rank's lock on that pointer.
- `MPI_File_open` fails at every member instead of hanging if one of them can't open the file, on both paths.
- Over Orrery, a call on a file fails instead of hanging if a rank that is stopped or cut off holds the lock on its shared pointer or, as on NFS, on its data. That rank need not be a member of the handle's communicator.
- Over Orrery, survivors no longer hang in `MPI_File_open` behind a rank that was stopped in an earlier opening of that file.
- Readers no longer starve a write in atomic mode, and after a loss a call on a file no longer fails behind a survivor's lock.
- After a member's death, `MPI_File_close` removes the shared pointer's hidden file.
- The hidden file of a shared pointer is gone when `MPI_File_close` returns, also from a folder that was renamed.
- An open MPI file whose members are on one machine takes one descriptor, not two.

## The libfabric provider

- The provider's `fi_close` delivers injected atomics, writes and sends instead of dropping them.
- Through the provider, sends to a peer that keeps this endpoint lost fail, and so do receives that name it. They hung, or succeeded without a delivery. Receives from any source fail once for such a peer, and injections to it are refused.
- After a healed cut, the provider talks to peers that it had neither inserted nor heard from. A wildcard fails with `peer_returned` if it waits beside the message of a returned peer that is no rank, and nothing is acknowledged for 3 s.
- A receive from any source no longer fails for a peer that has closed without a word, if the two had inserted each other before. The same goes for members of other jobs in the native interface.
- Under `FI_SELECTIVE_COMPLETION`, the provider no longer writes into the context of a receive.
- Through the provider, a small send with `FI_DELIVERY_COMPLETE` no longer waits for its receive.
- A libfabric wildcard receive fails for a loss that came while none was posted, on an endpoint with remote memory too.
- The provider refuses an injection to a lost peer also after its address has been inserted again.
- `fi_av_insert` no longer waits for a peer's agent, and a peer that returns during that call is resumed with.
- The provider's atomics need only the rights that libfabric asks for.
- `fi_av_insert` no longer refuses a good address because another endpoint of the vector has lost its agent.
- `fi_getname` gives `-FI_ENETDOWN` for an endpoint that has lost its agent for good. It gave a new name, to which sends succeeded in vain and for which receives hung.
- A provider endpoint no longer takes an address for invalid that was inserted while it had no agent.
- Through the provider, operations fail that name a peer which keeps their endpoint lost and has yet to insert it, or to be enabled. A receive used to hang.

## Tools, examples and the build

- `Result<>::value()` compiles, and what any `value()` throws has the error's message.
- `orrery doctor` and `make demo` warn only of load on the cores that they may use.
- CMake's `FetchContent` gives `Orrery::orrery` with its agent, and builds no tests. `ORRERY_WITH_OPEN_MPI` and `ORRERY_WITH_LIBFABRIC` leave those parts out. The journal is no longer installed.
- Traces show claims and tag masks truly, mark where a full disk ended them, and never take an earlier job's parts.
- A trace no longer gives a dead rank's operation the outcome of one of its successor's.
- The trace of a job that fails or is interrupted no longer lacks its last 50 ms.
- `orrery trace` waits for agents that are still writing, so a trace that is merged just after `mpirun` is whole.
- `orrery run --trace` keeps the job's status if the reader of its standard error has left.
- Every command of `orrery` fails with 1 if its standard output can't be written, and refuses `nan` for a number.
- `orrery doctor` counts all of a job's threads, goes by the soft limit on processes, and knows that it doesn't bind root. Near a limit on threads, descriptors or memory, it runs a short job to see whether one fits.
- `orrery doctor` always runs a job of at least one rank, so it no longer passes an agent of another version, or a secret that would be refused.
- Under `ulimit -v`, `orrery doctor` runs its trial job under that very limit too, and not only under a slightly lower one.
- `orrery run` no longer crashes for a user who has neither `HOME` nor an account. Where it starts a PMIx server, their ranks get `HOME=/`.
- `orrery run` takes `OMPI_MCA_pml=orrery` for `--mpi-transport orrery`. It used to name the wrong transport, and windows waited out a loss.
- An `orrery run` inside another's job no longer inherits that one's settings for Open MPI, which crashed MPI programs. Nor does it inherit the `ORRERY_ALLOW_STOPPED` that was set for an MPI program, under which a stopped rank was waited for.
- `orrery bench deadline` fails if a transfer is late or needs a library call to finish. It subtracts only measured stalls of the host. Its case `first_contact` times machines that have not met.
- `make faults` runs every plan, holds each transfer to promise 5, and counts late ones in its closing line. `PLAN=full` is what it used to run.
- The checkpoint example ends also if a rank is killed in its last allreduce.
- Programs link against a prefix that has a comma, and MPI programs run from one that has a colon.
- `make` no longer leaves munge and Slurm running, or enabled at boot, when it has installed them.

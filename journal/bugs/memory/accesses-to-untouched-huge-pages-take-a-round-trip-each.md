# Accesses to untouched huge pages took a round trip each

**How it showed.** Over a link with a round trip of 100 ms, 900 atomics went to untouched huge pages in a virtual machine. They took 1.3 to 11.7 s, which was 2.5 to 6 times as long as the target's agent ran, in five jobs of five.
Without [the change for porters that compute](agent-frees-a-dead-ranks-heap.md) they took at most 0.3 s longer than it ran, in eight of eight.

**Found by.** A tester of that change.

**Cause.** Since that change, a first touch of over 2 ms begins a holdup. The accesses behind it were refused, and came again a round trip later.

**Fix.** On a link with a round trip of over 4 ms, a small access that the `Rota` puts off stays in the target's `WaitingRoom`, and is carried out when its turn comes. It has done nothing until then, and is checked anew.
After a new connection, any event for the target, or any change in the life of either end, it is refused with `try_again` after all, so that its origin decides as before whether it is still wanted. With the link it is dropped.
The 900 atomics were then within twice the agent's time, three round trips and 50 ms, in eight jobs of eight. On cores shared with other work, four took 0.75 to 7.0 s, of which the agent ran for 0.35 to 4.4 s.

Undoing the change, or no longer reading the stream during a holdup, would make bystanders wait for every such fault again. That was argued, and not measured.

**Cost.** An agent keeps 64 KB of accesses, and [one more](../progress/long-access-starves-behind-waiting-ones.md), for each of 64 pairs of ranks. Past that they are refused as before. An origin's accesses to one target wait in order, so a quick one waits for the slow ones before it.
On the wire, `try_again` may now follow the acknowledgement of a small access.

**Since then,** [the copy queue](../../the-copy-queue.md) has replaced this mechanism. Every small access now waits at its target.

**Test.** `tests/core/transfer/far_accesses_test.cpp`. It replaces a case with real pages, which showed the bug only in a virtual machine, and compared the wall clock with the agent's processor time, so that a crowded machine could fail it.

# Accesses to untouched huge pages take a round trip each

**How it shows.** Over a link with a round trip of 100 ms, 900 atomics went to untouched huge pages in a virtual machine. They took 1.3 to 11.7 s, which was 2.5 to 6 times as long as the target's agent ran, in five jobs of five.
Without [the change for porters that compute](agent-frees-a-dead-ranks-heap.md) they took at most 0.3 s longer than it ran, in eight of eight.

**Found by.** A tester of that change.

**Cause.** A first touch of over 2 ms now begins a holdup. The accesses behind it are refused, and come again a round trip later.

**Why it is open.** Undoing the change would make bystanders wait for every such fault again. The target would have to keep the accesses that it refuses now, which was not tried.

**Test.** `tests/cases/accesses-to-untouched-huge-pages-take-a-round-trip-each`, which is marked as open. It shows only where first touches are that slow.

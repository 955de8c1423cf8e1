# Bystanders' blocks wait behind another rank's slow page

**How it showed.** Beside a block whose page took 3 s to come in, 4 MB between two other ranks took 999 ms between two machines, and 3,007 ms within one.

**Found by.** The developer, while taking copies off the control thread.

**Cause.** Ranks share the lanes and their windows, and a slice waits for those in front of it.

**Fix.** While lanes move, the control thread looks at them every 10 ms. One whose thread it has twice found asleep in the same step is *stuck*.

- Between machines, only a new connection gets past the slice. It is made at once, or after eight round trips on a long link. Then [the slow rank's transfers rest](stuck-courier-hangs-every-rank-of-its-machine.md), and the others go on.
- Within a machine the lane keeps its slice, which gives up its share of the window, and another lane takes its place. The slices that had not begun are asked for again, but none between the same two ranks until the stuck one has landed.
  Closing the lane would have held up the rank at its other end too.

**Cost.** A page that takes over 20 ms during a transfer between machines now costs a connection, where it took a second before. A sleeping control thread wakes every 10 ms while blocks move.
Each pair of ranks that gets stuck may still delay the others by some 30 ms.

**Test.** `tests/cases/blocks-wait-behind-a-slow-page`, with the page at either end, on one machine and on two.

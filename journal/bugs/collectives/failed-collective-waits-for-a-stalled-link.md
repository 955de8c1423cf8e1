# A collective that had failed waited for a stalled link

**How it showed.** Twice, in the independent check. After two cuts 3.2 s apart, a member got its error 6.8 s after the first. And with half the packets lost between two machines,
a barrier failed 7 s after the death of a third machine's agent, which had broken its context (`--seed 5200104 --seconds 45 --largest 8`).

**Found by.** The independent check of the promises.

**Cause.** Both members knew of the failure in time. The first guess, that one heard of it only from its partner, was wrong. A failed collective withdraws its sends before it ends, and a send that was in the stream ended
only with its acknowledgement, or with the loss of its link. The records showed it: each error came just as that link recovered or was given up.

**Fix.** The agent ends such a send of a collective at once, since the stream has a copy of whatever it needs. The library also leaves a send alone whose bytes are in the send pool.
A longer block that is being fetched at that moment [needed more](failed-collective-waits-for-a-stalled-block.md), as the kernel may be reading its pages.

The barrier of that seed now fails 0.1 s after the agent's death. It names `no_rank`, as documented for a culprit that belongs only to a larger group of the context. The check takes that for a wrong blame,
because it looks for an error of the larger group that names the culprit, and the only member in that group was the culprit itself, with `agent_lost`.

**Cost.** None.

**Test.** The case of this name, which took 6.0 s before and takes 3.5 s now.

# Idle lanes take the descriptors of a join

**How it showed.** Four machines ran under `ulimit -n 44`. `Endpoint::open` succeeded. After an exchange of 4 MB blocks and a rest, it failed in 21 tries over 2 s, with "the agent has no descriptor or address space left".

**Found by.** The independent test of the tools and limits, by a model.

**Cause.** By reading, an agent closes idle lanes only when a connection to another machine lacks a descriptor. An attach that lacks one is just refused.

**Fix.** None yet. These ways were weighed, and none was built:

| Way | Why not |
|---|---|
| Lanes leave the last 64 descriptors alone, [as knocks do](knocks-take-the-descriptors-of-a-join.md) | The side that accepts a lane learns what it is only after the handshake, and under such a limit no job would have lanes. |
| A refused attach makes the agent give up its lanes | They close a round later, so that attach would still fail. |

**Left to try.** The second way, with a refusal that tells the library to try again if there were lanes to close. An attach takes its descriptors at several steps, and each must lead there.

**Test.** The case of this name, which is expected to fail.

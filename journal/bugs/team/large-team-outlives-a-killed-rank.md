# A large team outlives a killed rank

This is no bug. Orrery changes its ways above 64 machines and above 128 ranks, and few tests went there.

**Under load.** One such job on four cores finished in 3 to 7 s, in eight runs of eight. Two at once on the same four cores failed in eight of eight: six gave up for want of a quorum, and two had not ended after 90 s. That is [a bug of its own](crowded-host-ends-a-large-team.md). Running this case alone on all cores was tried, and a review by a model refused that as a lighter workload.

**A wrong check.** On an overloaded host the case once reported a lost checkpoint. No log of that run was at hand, but the check could say so falsely. It killed its victim only in a generation that began at step 0, and took any finish from before step 2 for a loss. So if a false loss ended the first generation after step 1, nobody was killed, and a team that had rightly gone on from step 1 was blamed. Three machines and a stop of 5 s after the first save gave just that message.

The victim is now killed in whichever generation first reaches step 3. Every generation's start is also compared with all that earlier ones have confirmed. By that check, eight teams on three machines lost nothing in 83 generations, while their ranks, agents and machine processes were stopped at random for 2 to 5 s at a time.

**Test.** The case of this name, with 132 processes on 66 machines. It judges results and hangs, and no deadline.

# A pause makes a healthy member blame itself

**How it showed.** Machine 2 was cut off for good, while machine 1 was paused for 2.3 s. Rank 1's barrier named rank 1, though its only event named rank 2.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** [The fix for a woken machine](../collectives/woken-machine-blames-a-live-member.md) takes any loss within 1 s of such a pause for the pause's doing. It stays, since without it every member blames a healthy one.

**Fix.** A paused agent sends no challenges. So a lease that runs out with more than two of them unanswered is the other machine's doing, and the loss is not put down to the pause.
Waiting for a peer to say that it has given this machine up would not do: after a long pause, the agent's own leases end before it reads anything.

That left the pauses of about 3 s, which end a lease before a third challenge can go out. So after a pause of between 2 and 3.5 s, no lease ends in the first 200 ms, unless it was over before the pause.
A sound machine has answered by then, or has said that it gave this one up. After a longer pause every other machine has lost this one, and the member rightly names itself.
A restarted agent can now have its first answer from a machine more than 3.5 s after its start, and that machine's roster is still due from the start. The simulation found that the first version forgot this.

**Cost.** After such a pause an error can come 200 ms later, which is within the 0.5 s that the contract allows. A sound machine that takes longer than that to answer is named instead of the paused one.

**Test.** The case, `Losses.APauseIsNotBlamedForAMachineThatHasFallenSilent`, `Losses.APauseThatOutlastsALeaseIsNotBlamedForAMachineThatWasCutOffMeanwhile`,
`Losses.AnAnswerAfterAPauseGivesARestartedAgentNoMoreTimeForARoster` and `Losses.APauseIsBlamedForTheLossesThatItCauses`.

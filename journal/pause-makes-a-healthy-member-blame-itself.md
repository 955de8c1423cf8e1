# A pause makes a healthy member blame itself

**How it showed.** Machine 2 was cut off for good, while machine 1 was paused for 2.3 s. Rank 1's barrier named rank 1, though its only event named rank 2.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** [The fix for a woken machine](woken-machine-blames-a-live-member.md) takes any loss within 1 s of such a pause for the pause's doing. It stays, since without it every member blames a healthy one.

**Fix.** A paused agent sends no challenges. So a lease that runs out with more than two of them unanswered is the other machine's doing, and the loss is not put down to the pause.
Waiting for a peer to say that it has given this machine up would not do: after a long pause, the agent's own leases end before it reads anything.

A pause of about 3 s ends a lease before a third challenge can go out. The member then names itself, as it may for any pause of over 2 s that costs it a peer.

**Cost.** None.

**Test.** The case, `Losses.APauseIsNotBlamedForAMachineThatHasFallenSilent` and `Losses.APauseIsBlamedForTheLossesThatItCauses`.

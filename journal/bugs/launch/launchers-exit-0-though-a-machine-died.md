# Launchers exited with 0 though a machine had died

**How it showed.** One of three real machines lost its power while the ranks computed. The others finished within 15 s, and their launchers exited
with 0 in silence.

**Found by.** The audit of 99c9612.

**Cause.** Each launcher judged its own ranks only. Its agent exited with 0 once the others had finished or were lost, and never said which.
An agent whose launcher was killed could even tell the others that it had finished, as it took the closing of its owner's socket for that news.

**Fix.** A launcher now needs evidence of success for every machine (`src/launch/verdict.hpp`), and has two sources. The hub hears each machine say
that it has finished, and gives the verdict when all have. But a job may outlive the hub, and a machine that rejoins has no link to it. So an agent
also tells its launcher, as it exits, whether its count of finished machines passed over a lost one. With such a doubt the launcher waits for the hub,
which may know better, and otherwise exits with 1. Moving the hub when machine 0 dies was rejected by argument: it would need an election, and the
agents already agree on the end without one.

**Cost.** Under `continue` and `restart`, a machine that never comes back now gives the status 1. A launcher in doubt waits for up to 15 s for a
silent machine, and for as long as one that is cut off from its agent still runs ranks. Without the hub, a machine that finished and then died may be
reported as gone. The messages between launchers have changed.

**Test.** The case, `RealMachines.AMachineThatNeverComesBackIsNoSuccess`, `Verdict.*` and
`Ending.EveryAgentKnowsOfAFailedRankAndOfAMachineThatNeverFinished`. `RealMachines.ALeaveNamesTheRankWhoseMachineCannotBeTold` expected the false 0,
and now expects 1.

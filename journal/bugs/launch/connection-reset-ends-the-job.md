# A connection reset ended the job

**How it showed.** The connections between two live machines were reset once. The agents mended theirs, and the launchers killed every rank. A reset
during the meeting ended a launcher under any policy.

**Found by.** The audit of 99c9612.

**Cause.** The link between launchers was one TCP connection, whose end was taken for the end of the other side.

**Fix.** The link now numbers its messages, keeps them until they are acknowledged, and outlives its connections. A machine dials again after a reset
or 2 s of silence, from the meeting on. An orderly close still ends the link at once, since only a process that ends causes one.
`--rejoin` likewise asks again if its connection breaks before the table has come.

**Cost.** Machine 0 listens at `--meet` until it exits, so two jobs can't use one address at once. A killed launcher whose kernel resets the
connection, because a pulse lay unread, is noticed after 4 s. The messages between launchers have changed.

**Test.** The case, `Links.*`, `RealMachines.ARejoinSurvivesAReset`,
`RealMachines.ResetsDuringTheMeetingAndAfterItCostNothing` and
`RealMachines.ALauncherThatComesEarlyWaitsForTheNextJobAtThatAddress`.

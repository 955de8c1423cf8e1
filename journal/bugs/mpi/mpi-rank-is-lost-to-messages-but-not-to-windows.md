# A rank was lost to MPI's messages, but not to its windows

**How it showed.** After a stop of about 3.5 s, a rank can be lost for good to messages and collectives, while windows never lose it. Its puts and flushes go on succeeding, and change the memory of a rank that has been told of the loss. Fences succeed too. The opposite split happens as well.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** Messages and windows have an endpoint each. The agent times their silences apart, so a stop near its patience lost only one.

**Why the checks missed it.** Their stops were either well within the lease or well beyond it.

**Fix.** Each of the two takes over the other's losses, before any call reports them. It first waits up to 250 ms for its own endpoint's verdict, which nearly always comes, and which ends all that is under way. Failing that, it does the agent's work:

- Messages fail what names the rank, cancel the wildcards, drop what still arrives, and tell the rank.
- Windows shut the gates, and expose each part under a new key. A survivor whose key fails asks for the new one, and repeats its access.

Without the wait, a wildcard could fail twice for one loss, once for each verdict. One endpoint for both was argued and dropped: windows also run beside Open MPI's transports, and their thread would take the messages' news.

**Cost.** After a loss, one call may take 250 ms longer. A split pins the windows' memory again. A send reads one more flag. None was timed. Windows have two new kinds of record.

**Test.** The case of this name, which is a matter of chance. `MpiWindowsOverOrrery.ShareTheirLossesWithTheMessages` forces each split by closing one endpoint's connection.

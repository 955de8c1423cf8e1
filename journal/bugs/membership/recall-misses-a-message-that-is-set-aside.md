# A recall missed a message that was set aside

**How it showed.** A sender was stopped, came back, and sent a synchronous message in one of MPI's contexts. The receiver had not yet acknowledged its return. The sender's cancel was never answered,
and after the acknowledgement a receive got the message.

**Found by.** Reading the code, and then staged in the simulation.

**Cause.** A recall looked only among the unexpected messages. Those of a peer whose return has not been acknowledged are set aside instead.

**Fix.** It looks among those too. One that has been claimed still counts as matched.

**Cost.** Such a recall walks the messages that are set aside for that one peer. The time for that was not measured.

**Test.** `Recalling.OneThatIsSetAsideUntilItsSendersReturnIsAcknowledged` in `tests/core`.

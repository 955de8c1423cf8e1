# A leave was late after a second fault

**How it showed.** A rank left while one machine was cut off, and a second was cut off while it waited. The call took about 6 s, though it had
its error after 3.5 s. The simulation showed late leaves without a flush too.

**Found by.** The audit of 99c9612.

**Cause.** A leave waited until every linked machine had acknowledged it or was lost, and until its aborted transfers had their answers. So each new fault started another
lease, and so did a machine that answered one ping and fell silent again. The library's flush had a clock of its own before all that.

**Fix.** The leave command says how long the flush took and whether it failed. A leave that has lost a peer, or whose peer has not acknowledged it for 4.5 s and has stopped
answering, ends 4.5 s after the call (`LeaveDeadline`). Its transfers then end without their answers, and connections whose lanes refer to its memory are replaced. The leave stays in the streams.

Ending at the first loss was rejected: the machine may be switched off when the call returns, so one crash would put the messages at every healthy peer at risk.
A limit on every leave was rejected too, as a slow receiver and a harmless cut would then fail one. The flush is never cut short, since that would lose messages for live receivers.

**Cost.** A machine in a harmless cut at the deadline may not have heard of a leave that fails anyway. Replacing a connection delays other ranks' transfers. The leave command has two new fields.

**Test.** `FailingLeave`, `UnansweredLeave`, `FailingLeaveInALargeJob` and `ZombiesLeave` in `tests/core/protocol/leaving_test.cpp`, and `tests/cases/late-leave-after-a-second-fault`.
The simulation now gives every leave without a flush in a job of up to 64 machines 5 s from its call, whatever fails meanwhile, and its error needs a silence within the 5 s before it.

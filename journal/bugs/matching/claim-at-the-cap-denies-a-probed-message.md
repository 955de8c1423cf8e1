# Claim at the cap denies a probed message

**How it showed.** At the cap on envelopes, a probe finds a message, and a claim for it that doesn't wait then says no_message, though nobody has taken it. It is enough that the rank has received any other message in the last 50 ms or so. Nothing is lost, but nothing names the cap either, so a program that drains its queue until no_message ends too early.

**Found by.** The independent test of a record against every promise, by a model.

**Likely cause.** The probe's pick goes back to its sender. Engine::execute(EchoCommand) in src/core/commands.cpp sets at_cap only if there is no room at all, and Matcher::apply(EchoNotice) also clears it once an envelope has been freed. But Admission::invite_if_ample lets senders go on only with ample room, and otherwise at the next tick. Until then they are still held back, and the miss is reported as no_message.

**Fix.** None has been tried. The finder's idea: Give envelope_limit whenever Searcher::is_searching for a machine that the pattern covers, or let such a call wait for one pass, as a cancel does. A probe that doesn't wait takes the same path in Matcher::start.

**Test.** The case of this name, which is marked as open.

# Bad buffer destroys a collected message

**How it showed.** Among over 40 machines, a message of 64 KB stays behind its envelope, and is being collected when a receive matches it. That receive's buffer is then protected. The receive fails with `bad_buffer` and the message is gone, but its send succeeds.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** src/core/match/deliveries.cpp, `Deliveries::apply`, concludes with `bad_buffer` and keeps nothing. The collection has ended the send by then. `may_use_up_message` in tests/sim/world/library.cpp excuses that.

**Fix.** None has been tried. The finder's idea: Keep a collected message until its copy has succeeded, as for an eager one of over 8 KB. Or end the send only after that copy.

**Test.** The case of this name, which is marked as open.

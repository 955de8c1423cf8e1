# Exit after a barrier fails it at the others

**How it showed.** A barrier succeeds at a member whose last messages are still unconfirmed. If that member then exits without `leave`, the same barrier fails at others, though all had entered it. docs/collectives.md admits that.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** A short collective detaches its last sends, and only `Session::leave` waits for them.

**Fix.** None has been tried. The finder's idea: Let a collective's messages that an agent has accepted outlive their sender, or wait for the detached sends at the process's exit.

**Test.** The case of this name, which is marked as open.

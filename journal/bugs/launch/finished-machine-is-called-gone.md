# A machine that had finished was called gone

**How it showed.** Machine 0 had rejoined, and its rank ended last, during a cut of 1 s. Its launcher exited with 0, and the others with 1 and "machine 0 is gone",
in 3 jobs of 3. With 20% of datagrams lost and no cut, 1 job of 14 went the same way.

**Found by.** A tester of the fixes to the launcher and to security.

**Cause.** An agent said once that it had finished, and exited. Without the hub, that datagram was the only word of it.

**Fix.** An agent that knows how the job has ended says farewell in its beats. Unless its death stops the job, it stays until each machine that may need it has said
the same, or is lost. Those are its neighbours, and after a roll call all machines. Waiting for the neighbours' counts was tried first, and failed:
in a roll call, a full count doesn't mean that its sender has heard from this machine. All 17 of those jobs now end with 0 everywhere.

**Cost.** One spare byte of the Beat. If the last farewell is lost, an agent waits out a lease before it exits: about 3.5 s, in 8 of the 14 jobs with 20% loss.
Without loss, those jobs ended within 0.1 s, as before.

**Test.** The case.

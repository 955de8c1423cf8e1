# Endpoints from before and after a join could not talk

**How it showed.** With no fault and no `ORRERY_SECRET`, a process opened an endpoint, joined, and opened another. A send between the two failed with `peer_unreachable`. Under mpirun that ended a correct program with windows.

**Found by.** A tester of the client libraries.

**Cause.** The join started an agent with a fresh random secret, and later endpoints went there. Earlier ones stayed at an agent with another secret.

**Fix.** A process that is alone draws one secret for all its agents. Under mpirun and srun, the ranks take the secret that their endpoints would, if its fingerprint is the same on every machine.
Where it is not, as under srun without a shared home, endpoints need `ORRERY_SECRET` anyway.

**Cost.** Under srun, the jobs of one user now share a secret, as their endpoints did already. Ranks of one machine with different homes need `ORRERY_SECRET`.

**Test.** `tests/cases/endpoints-before-and-after-a-join-cannot-talk`.

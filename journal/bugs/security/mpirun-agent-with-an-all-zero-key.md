# An agent ran with a key of zeroes under mpirun

**How it showed.** A user exported `ORRERY_SECRET` and ran mpirun over two hosts. mpirun passes that variable to the local ranks only. The other host's agent
listened on the network with a key of 32 zero bytes, and admitted an outsider. Every join succeeded.

**Found by.** The audit of 99c9612.

**Cause.** Rank 0 left the secret in its PMIx notice at its default if it had the variable, and a rank without the variable took that field for the secret.

**Fix.** Each notice has a fingerprint of the secret that the user gave, or says that there is none. Every rank compares all of them, and its own, with rank
0's. A difference between machines fails every join before any agent starts, and the error names `mpirun -x`. The secret that rank 0 draws is now always random.
Sending the user's secret through PMIx would have let the job run, but it may be a lasting one, and the user has not asked for it to travel that way.

**Cost.** Such a job is refused. Its hosts could not talk to each other before either. The notice's layout has changed.

**Test.** `Joins/SlurmMishap.*` in `tests/bootstrap/pmix_client_test.cpp`, and `tests/cases/mpirun-agent-with-an-all-zero-key`.

# MPI_Waitall found a failed get late

**How it showed.** `MPI_Waitall` on 30,000 pending receives and one `MPI_Rget` from a killed rank gave its error after 10.7 s.

**Found by.** The independent test of MPI, by a model.

**Cause.** The wait looks at 256 requests in a turn of up to 100 ms. It shortens its turns once anything has failed, but only messages counted for that.

**Fix.** A window's failed request counts too. The error then came within 0.01 s.

**Cost.** After such a failure `MPI_Waitall` polls, as it does after that of a message.

**Test.** The case of this name.

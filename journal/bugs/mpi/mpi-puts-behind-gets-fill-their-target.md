# Stores behind gets filled their target's memory

**How it showed.** A hundred origins each got 4 MB with gaps from one rank, and stored 2 MB there between the gets. The target grew by 179 MB. It could keep 4 MB for each origin.

**Found by.** The work on [gets from many origins](mpi-gets-of-many-origins-fill-their-target.md), by a model.

**Cause.** The target must keep either an answer or the records behind its request. Each origin's budget was 4 MB, however many there were.

**Fix.** While an origin waits for a fetch from a target, it has at most its share of 64 MB under way to that one. The target then grew by 91 MB.
A share is at least 128 KB, and a record or two may pass it. So above 512 members the worst case [still grows with their number](mpi-target-keeps-answers-for-each-origin.md), by about 300 KB each.
A target that stops receiving would bound it fully. That was argued and dropped, since two such targets would hold up each other's answers.

**Cost.** In a window of over 16 members, a long get with gaps has less under way at a time. The time was not measured.

**Test.** The case of this name.

# MPI: large worlds error names nobody

**How it showed.** In a world of over 128 ranks, a rank that hears of a loss from others fails with "MPI_ERR_OTHER: known error not in list", which names nobody. After a cut that is every rank at neither end. Among 70 machines of which one crashed, it was 124 of 138 ranks, as the machine's neighbours notice first.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/mpi/pml/relay.cpp: a notice holds only the members of the revoked communicator. `Messenger::take_news` then has no rank for `loss_message_`.

**Fix.** None has been tried. The finder's idea: Let a notice carry the ranks that its first sender has lost, without counting them in the test for a duplicate.

**Test.** The case of this name, which is marked as open.

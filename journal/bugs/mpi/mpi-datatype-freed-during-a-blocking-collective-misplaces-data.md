# A datatype that was freed during a blocking collective misplaced its data

**How it showed.** One thread freed a datatype while another waited in an `MPI_Bcast` of 40 KB with it. The call succeeded with 9,999 of 10,000 values wrong.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** Only a request kept its datatypes. A blocking call unpacked its copy by the freed type, whose memory had become another's.

**Fix.** The check around every blocking collective holds the communicator, the operator and the datatypes that this member uses. MPI lets it pass anything for the others, so those are left alone.
Holding them in the schedule would have come too late for a step that is added after a wait, and would have missed the adapters around Open MPI's own collectives.

**Cost.** A few atomic counts in each blocking collective, only with `MPI_THREAD_MULTIPLE`.

**Test.** The case of this name.

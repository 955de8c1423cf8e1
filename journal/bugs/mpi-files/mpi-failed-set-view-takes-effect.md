# An MPI_File_set_view that fails can take effect

**How it showed.** A member died while the others were in the call. It failed, yet later writes followed the new view. If the death was known before, they followed the old one.

**Found by.** The independent test of the clients, by a model, as a lead.

**Cause.** Open MPI replaces the view before it checks the types or hears from the other members.

**Fix.** src/mpi/io/failed_views.cpp copies the view and the position before the call, and puts them back after any failure. The shared pointer is not put back, as the call may have succeeded at other members.

**Cost.** One copy of the old view's list of pieces in each call.

**Test.** The case of this name.

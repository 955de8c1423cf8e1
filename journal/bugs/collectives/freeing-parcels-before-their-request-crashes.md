# Freeing parcels before their request crashes

**How it showed.** A C program that gives up on a sparse exchange, and frees its orrery_parcels before its request, crashes in orrery_request_free.

**Found by.** The independent test of collectives and layouts, by a model.

**Likely cause.** src/rank/c/collectives.cpp, orrery_start_sparse_exchange passes a reference to the handle's vector. Collective::end clears and sorts that after orrery_parcels_free has deleted it, and Collective::make_room would store into it.

**Fix.** None has been tried. The finder's idea: Let the collective share ownership of the vector, as a request does of its layout. Or state the exception in orrery.h.

**Test.** The case of this name, which is marked as open.

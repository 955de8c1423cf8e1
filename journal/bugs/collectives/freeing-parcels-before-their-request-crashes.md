# Freeing the parcels before their request crashed

**How it showed.** A C program that gives up on a sparse exchange, and frees its orrery_parcels before its request, crashes in orrery_request_free.

**Found by.** The independent test of collectives and layouts, by a model.

**Cause.** The collective kept a pointer to the vector inside the C handle.

**Why the checks missed it.** The C test freed its handles in one order.

**Fix.** The handle and the collective share the vector. In C++ it is a buffer of the caller, as before.

**Cost.** One more allocation in `orrery_parcels_create`.

**Test.** The case of this name.

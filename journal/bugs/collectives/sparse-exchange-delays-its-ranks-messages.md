# A sparse exchange delayed its rank's messages

**How it showed.** While a computing rank gets a parcel of 256 MB in a sparse exchange, messages of 8 B for its posted receives wait for over 100 ms. limits.md admits such a delay only for a slow operator or a member's own block. A `test` blocks as long, and for 250 ms with 30 parcels of 16 MB.

**Found by.** The independent test of collectives and layouts, by a model.

**Cause.** The vector for a parcel was filled with zeroes in one step, on the thread that matches.

**Why the checks missed it.** No test timed messages beside a long parcel.

**Fix.** The room grows by 2 MB in each advance, and the task then pauses until its thread has read the rings. A buffer that isn't zeroed would have changed `ReceivedParcel`, which built programs hold.

**Cost.** Not measured.

**Test.** The case of this name. Its slowest message took 7 ms, against about 140.

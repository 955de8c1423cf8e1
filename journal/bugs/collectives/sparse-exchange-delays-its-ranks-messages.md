# Sparse exchange delays its ranks messages

**How it showed.** While a computing rank gets a parcel of 256 MB in a sparse exchange, messages of 8 B for its posted receives wait for over 100 ms. limits.md admits such a delay only for a slow operator or a member's own block. A `test` blocks as long, and for 250 ms with 30 parcels of 16 MB.

**Found by.** The independent test of collectives and layouts, by a model.

**Likely cause.** src/rank/collective/collective.cpp, Collective::make_room makes a std::vector<std::byte>(length), which faults in and zeroes every page in one step, on the thread that also matches. SparseExchange::receive_parcels does so for up to 32 parcels in a row.

**Fix.** None has been tried. The finder's idea: Reserve, and then resize by a few MB in each advance, or give ReceivedParcel a buffer that is not zeroed.

**Test.** The case of this name, which is marked as open.

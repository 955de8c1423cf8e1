# A dropped receive waited for its whole transfer

**How it showed.** With 20 to 50% of the packets lost between two live machines, 17 drops of a receive of 4 to 16 MB took 5.2 to 8.0 s. Others waited up to 6 s for a slow page of the sender. No answer was wrong.

**Found by.** The check of the promises.

**Cause.** A drop ended only a receive that had not matched. One that was being fetched went on to its end, and the drop waited for that.

**Fix.** No more of a dropped receive or large read is fetched. Slices in the control stream are forgotten, those within the machine are recalled, and those on lanes are awaited. After 2.5 s the connection is replaced to be rid of them.
The send succeeds, as it does when a claim is dropped.

Failing the send with `cancelled` was weighed, as that would allow slices to be discarded at once. But the same drop would then fail a send or not by its timing, and a harmless pause could cause an error.
Discarding them while the send succeeds would let the kernel read lent pages after that success.

**Cost.** A drop under heavy loss may cost the two machines a connection. A withdrawal still waits for the slices of its region that are on their way, and the drop of a small access for its answer.

**Test.** `tests/core/transfer/dropping_test.cpp`.

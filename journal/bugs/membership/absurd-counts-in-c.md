# In C, an absurd count wrapped round or threw

**How it showed.** `orrery_allreduce` of 2^61 + 1 elements of 8 bytes reduced one, and succeeded. The calls that make groups threw from C for such a count, which ends the process.

**Found by.** The audit of 99c9612.

**Cause.** Lengths were multiplied unchecked, and arrays were copied to a vector of the given count.

**Fix.** A length that would wrap round is taken as longer than any buffer, and gives `bad_buffer`. An array of members must be readable to its end before it is copied, and so
must one of more requests than an endpoint can have. If not, the call gives `bad_argument`.

**Cost.** A system call or three to make a group.

**Test.** `test_absurd_counts` in `tests/rank/c_interface.c`.

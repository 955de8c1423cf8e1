# A suspension lost a part of the input under `--hosts`

**How it showed.** Rank 0 was slow to read. Its deputy was stopped and continued, and up to 64 KB of the input never arrived. The status was 0.

**Found by.** [A review](../../breaking-answered-reads-and-many-hosts.md) of the new code, and then a job.

**Cause.** A stop cuts a blocked write to a pipe short, and the deputy took any count for the whole.

**Fix.** It writes until nothing is left.

**Cost.** None.

**Test.** `test_no_input_is_lost_to_a_suspension` in `tests/launch/hosts_test.py`.

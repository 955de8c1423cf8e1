# A line that a rank printed became the exit status

**How it showed.** A rank printed the text of a deputy's last remark on standard error, and was going to exit with 5. Its host was hung up on, and the status was 0.

**Found by.** [A review](../../breaking-answered-reads-and-many-hosts.md) of the new code, and then a job.

**Cause.** Remarks share standard error with the ranks, and began with a fixed text. A program that logs other people's data could repeat that.

**Fix.** They begin with a random key of the job.

**Cost.** One more hidden option. The hosts' other users can read the key from a command line, so it is no secret, and admits to nothing.

**Test.** `test_nothing_that_a_rank_prints_passes_for_its_status` in `tests/launch/hosts_test.py`.

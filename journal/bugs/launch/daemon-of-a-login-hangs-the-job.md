# A daemon that a login had started hung the job at its end

**How it showed.** With `sleep 600 &> /dev/null &` in `.bashrc`, `orrery run --hosts n1,n2 -- true` did not return.

**Found by.** [A review](../../breaking-answered-reads-and-many-hosts.md) of the new code, and then a job.

**Cause.** The login's shell becomes the deputy, which so inherits its children. The deputy waited for all of them before it gave the status.

**Fix.** It waits only if its launcher was killed, and then not for the children that it has inherited.

**Cost.** None.

**Test.** `test_a_login_that_is_noisy_and_starts_a_daemon` in `tests/launch/hosts_test.py`.

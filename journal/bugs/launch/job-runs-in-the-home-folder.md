# A job ran in the home folder, and said nothing

**How it showed.** With a `read` in `.bashrc`, or with `PWD=.` in the environment, `orrery run --hosts n1 -- pwd` printed the home folder.

**Found by.** [A review](../../breaking-answered-reads-and-many-hosts.md) of the new code, and then two jobs.

**Cause.** The login took the script's first line, which is the `cd`. And a relative `PWD` passed the check that it names the working folder.

**Fix.** The script is one command in braces, so no part of it runs alone. Only an absolute `PWD` is used.

**Cost.** None.

**Test.** `test_a_login_that_reads_a_line` and `test_a_relative_pwd_is_not_passed_on` in `tests/launch/hosts_test.py`.

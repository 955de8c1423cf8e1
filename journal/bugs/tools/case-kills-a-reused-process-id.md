# A case's clean-up could kill another case's process

**How it showed.** Two independent tests saw a rank or agent get a SIGKILL from nobody that they knew of, in 4 of about 350 jobs, while cases ran on the same host. That this was the sender is not proven.

**Found by.** The developer, while looking for that sender.

**Cause.** `clean_up` killed all that `jobs -p` listed. In a script, that includes jobs that have ended. A host with 32,768 ids uses each again within seconds while `agent-runs-out-of-endpoints` runs.

**Fix.** It lists only running jobs, which include stopped ones in a shell without job control.

**Cost.** None.

**Test.** `test_cleaning_up_signals_no_job_that_has_ended` in `tests/tools/run_all_test.py`.

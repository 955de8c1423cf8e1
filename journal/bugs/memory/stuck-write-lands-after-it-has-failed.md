# A stuck write lands after it has failed

**How it showed.** A write waited for a slow page of its target, and failed because that rank was stopped. It landed when the page came.

**Found by.** The simulation.

**Cause.** `process_vm_writev` stores as soon as it has the page, and the origin's error is due in 5 s.

**Fix.** None. [The target's return waits for the store](stuck-write-lands-after-its-target-is-back.md), which is what the contract's fence asks for. Reading each page first, and storing only if the write is still wanted, would mend this case. It would double the calls for every write, and the page could go again in between. That was only argued.

**Test.** The case of this name, which is marked as open.

# An atomic on an allocation waited for a stuck one

**How it showed.** An atomic was stuck in a slow page of one rank. One on another rank's `Allocation` waited for it, as its word had the same place in its page.

**Found by.** The developer, while fixing [a transfer that never ended](transfer-never-ends-while-its-page-is-evicted.md), which makes stuck atomics more common.

**Cause.** The agent knew only that the second word [was shared](bystanders-wait-for-a-held-up-rank.md). It can't ask about the first while that rank is held up.

**Fix.** The porter asks before each atomic. Nobody waits for a private word, and a word in an arena waits only for one in the same file. [Two other shared mappings](atomic-on-shared-memory-waits-for-a-stuck-one.md) are still taken for one.

**Cost.** One system call for each atomic that takes a porter.

**Test.** The case of this name.

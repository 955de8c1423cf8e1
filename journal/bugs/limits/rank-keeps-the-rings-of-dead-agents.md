# A rank kept the rings of its dead agents

**How it showed.** Each replacement of an agent left 2 MB more of shared memory in each of its ranks, until the endpoint closed. At the 20 replacements a minute that the launcher allows, that is 2.4 GB an hour.

**Found by.** A tester of the limits on memory.

**Cause.** Waiting threads poll the report ring without a lock, so no moment was known at which an old channel could be unmapped. The session kept every attachment, with its pager's thread.

**Fix.** The session has one mapping of its own, `ChannelView`, and maps each new channel over it. A late poll finds valid memory, and at worst takes the lock for nothing. The old attachment is then destroyed whole.

| Option | |
|---|---|
| Map anonymous memory over the old channel | It frees the pages but not the addresses. `ulimit -v` or the limit of 65,530 mappings would be met instead, the latter within three days. Argued. |
| Count the threads that poll | Two atomic operations for each test of a request. Argued. |
| **One address for every channel** | Chosen. |

**Cost.** The channel is mapped twice, which takes 2 MB of address space and no memory.

**Test.** The case, which checks both resident memory and address space.

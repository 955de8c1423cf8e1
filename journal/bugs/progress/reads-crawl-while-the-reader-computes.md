# Short reads crawled while their reader computed

**How it showed.** A rank posted 256 reads of 16 KB from a waiting rank of another machine, and then computed. They took up to 88 ms, where promise 5 allows 50 ms and twice the wire time of 4 MB.

**Found by.** [A review](../../breaking-answered-reads-and-many-hosts.md) of the new code, and then a job.

**Cause.** Only three such reads are asked for at once, and the progress thread looks once a millisecond. Every answer was in time, so none was handed to the agent.

**Fix.** If the reads that were in line at one moment have not all ended 4 ms later, the line goes to the agent.

**Cost.** A waiting reader with more than 4 ms of reads in line also hands the rest over.

**Test.** `tests/core/bypass/short_reads_test.cpp`.

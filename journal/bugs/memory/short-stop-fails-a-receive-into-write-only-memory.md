# A short stop fails a receive into write-only memory

**How it showed.** A rank receives blocks from another machine into an output file that it has mapped with PROT_WRITE alone. That works, unless it is stopped for 15 ms in the midst of one. The receive then fails with `bad_buffer`, its message is gone, and the send is `cancelled`.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** As the finder read it, the post asks only for the right to write. If the courier has placed bytes but is late with their sum, CourierLine::place_leftover (src/ipc/courier_line.cpp) reads them back with process_vm_readv, which needs PROT_READ.

**Fix.** The processor has no right to write alone, so the rank can read such memory. Now the agent can too: `RankMemory::read` goes through `/proc/PID/mem` where a call by id has failed on memory that is only writable. That covers strided buffers and atomics as well. Only a read that has failed pays for it.

**Cost.** A read that has failed takes up to two looks at the map of memory, and write-only memory then a read through the file. The time was not measured.

**Test.** The case of this name.

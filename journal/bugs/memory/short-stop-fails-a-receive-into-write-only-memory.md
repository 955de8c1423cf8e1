# A short stop fails a receive into write-only memory

**How it showed.** A rank receives blocks from another machine into an output file that it has mapped with PROT_WRITE alone. That works, unless it is stopped for 15 ms in the midst of one. The receive then fails with `bad_buffer`, its message is gone, and the send is `cancelled`.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** By reading: the post asks only for the right to write. If the courier has placed bytes but is late with their sum, CourierLine::place_leftover (src/ipc/courier_line.cpp) reads them back with process_vm_readv, which needs PROT_READ.

**Fix.** None has been tried. The finder's idea: Have the slice sent again if it can't be read back. Or refuse such a buffer at its post, which this case accepts too.

**Test.** The case of this name, which is marked as open.

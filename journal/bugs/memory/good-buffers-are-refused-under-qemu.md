# Good buffers are refused under qemu

**How it showed.** Under qemu-user, which is how containers of another architecture run, a good buffer of over 256 KB is refused with `bad_buffer` if it was mapped after the join. One from before the join works.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** is_mapped (src/rank/memory/page_check.cpp) gets no answer from PROCMAP_QUERY or mremap there, and believes the "no" of MemoryMap::look_up. That rereads a /proc/self/maps which was opened at the join, and qemu's is a copy from the time of opening.

**Fix.** A "no" from the text is checked against a new opening of it, which only a call that is about to fail pays for. Touching the pages instead would bring in all of a long buffer.

**Cost.** Where the text is used, a bad buffer costs a second reading of `/proc/self/maps`. The time was not measured.

**Test.** The case of this name.

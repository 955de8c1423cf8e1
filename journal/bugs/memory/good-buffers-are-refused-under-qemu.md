# Good buffers are refused under qemu

**How it showed.** Under qemu-user, which is how containers of another architecture run, a good buffer of over 256 KB is refused with `bad_buffer` if it was mapped after the join. One from before the join works.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** is_mapped (src/rank/memory/page_check.cpp) gets no answer from PROCMAP_QUERY or mremap there, and believes the "no" of MemoryMap::look_up. That rereads a /proc/self/maps which was opened at the join, and qemu's is a copy from the time of opening.

**Fix.** None has been tried. The finder's idea: Confirm a "no" from the text by a guarded touch of the page that it lacks. It costs only a call that is about to fail.

**Test.** The case of this name, which is marked as open.

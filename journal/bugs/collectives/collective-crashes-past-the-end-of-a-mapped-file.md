# Collective crashes past the end of a mapped file

**How it showed.** A rank maps a file that is shorter than it expects, and broadcasts or reduces it. It dies of SIGBUS inside the library. A send of the same buffer gives `bad_buffer`. The buffer stays mapped and is left alone, and the program neither blocks a signal nor handles one.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** Over two pages, is_mapped (src/rank/memory/page_check.cpp, from src/rank/collective/arguments.cpp) asks only for the mapping's rights, which pages past a file's end have. Messages then copy under the fault guard or in the kernel. A collective's own copies (Stager::try_to_stage, Segment::publish) and its reducers are not guarded. Before Linux 6.11 the check touches up to 256 KB, and so finds this one.

**Fix.** None has been tried. The finder's idea: Also touch the last page of each mapping in the check, which finds a file's end. Or say in collectives.md that such a buffer crashes.

**Test.** The case of this name, which is marked as open.

# A collective crashed past the end of a mapped file

**How it showed.** A rank maps a file that is shorter than it expects, and broadcasts or reduces it. It dies of SIGBUS inside the library. A send of the same buffer gives `bad_buffer`. The buffer stays mapped and is left alone, and the program neither blocks a signal nor handles one.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** The check of a long buffer asks for the rights of its mappings, which pages past a file's end have. A collective then copies and reduces without the fault guard.

**Why the checks missed it.** Bad buffers were unmapped or protected, but never too long for their file.

**Fix.** The check also reads the buffer's last byte. Touching every page was rejected, since the start would then wait for all of them to come in. A buffer that goes on into another mapping [needed more](collective-crashes-on-a-short-file-amid-its-buffer.md).

**Cost.** One load for each buffer. Not measured.

**Test.** The case of this name, and `EveryRequest.IsRefusedTheEndOfAMappedFileIfItIsACollective`.

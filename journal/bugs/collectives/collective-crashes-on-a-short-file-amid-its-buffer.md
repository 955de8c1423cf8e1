# A collective crashed on a mapped file that ended in the middle of its buffer

**How it showed.** A rank dies of SIGBUS if a collective's buffer covers pages past the end of a mapped file, and then goes on into another mapping. It should get `bad_buffer`.

**Found by.** The author of a related fix, a model.

**Cause.** The check of a long buffer asks for the rights of its mappings, and reads only its last byte. A collective then copies and reduces without the fault guard.

**Fix.** The check walks the buffer's mappings, and reads the last byte that it has in each. [Touching every page](collective-crashes-past-the-end-of-a-mapped-file.md) is left for a kernel that won't say where a mapping ends.

**Cost.** One load for each further mapping. Not measured.

**Test.** The case of this name.

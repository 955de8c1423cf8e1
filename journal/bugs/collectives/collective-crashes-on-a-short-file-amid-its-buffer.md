# A collective crashes on a mapped file that ends in the middle of its buffer

**How it showed.** A rank dies of SIGBUS if a collective's buffer covers pages past the end of a mapped file, and then goes on into another mapping. It should get `bad_buffer`.

**Found by.** The author of a related fix, a model.

**Cause.** The check of a long buffer asks for the rights of its mappings, and reads only its last byte. A collective then copies and reduces without the fault guard.

**Fix.** None yet. [Touching every page was rejected](collective-crashes-past-the-end-of-a-mapped-file.md). Reading the last byte of each mapping has not been tried.

**Test.** The case of this name, which is expected to fail.

# Through the provider, a send without a context vanished

**How it showed.** On a queue bound with `FI_SELECTIVE_COMPLETION`, ten plain `fi_tsend`s with a null context were lost across a cut with no error entry, and `fi_close` gave 0. The same sends with a context gave their errors.

**Found by.** The independent test of MPI and the provider, by a model.

**Cause.** Any short send that had no context and wanted no completion was made an injection, on the grounds that its failure could not be told from another's. But a program can count failures.

**Fix.** Only `FI_INJECT` makes an injection. Sends, writes and atomics now share that test, `Endpoint::is_injection`.

**Cost.** Such a send is now like one with a context: it takes a request, and its buffer is not copied. The time was not measured. At first [`fi_close` discarded it too](provider-close-drops-sends-without-a-context.md).

**Test.** The case of this name.

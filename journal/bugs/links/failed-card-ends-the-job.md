# A failed card ended the job

**How it showed.** When the card of `--listen` failed, its machine was lost, though another card led to the same peers.

**Found by.** A model that reviewed the design.

**Cause.** An agent had one address.

**Fix.** `--listen` takes [several cards](../../several-cards.md).

**Cost.** Probes on each path, but only for an agent that has several.

**Test.** The case, and `tests/net/paths_test.cpp`.

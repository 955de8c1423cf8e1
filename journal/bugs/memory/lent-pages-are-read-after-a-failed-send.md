# Lent pages are read after a failed send

**How it showed.** A receiver's machine was paused in mid-block. The send failed, and its buffer was used again. When the machine woke, the new bytes landed in the buffer of the receive, which then failed too.

**Found by.** The audit of 99c9612, which saw that the contract had been given an exception for it.

**Cause.** The pages of a message of 1 MB or more are [lent to the kernel](../../moving-blocks-unstaged.md), which reads them as they land.

**Fix.** None. No operation succeeds with such bytes, so there is no wrong answer. A system could keep the rule without its exception, by copying every block. That was not built.

**Cost.** With `ORRERY_COURIERS=off` no ordinary memory is lent.

**Test.** `tests/cases/lent-pages-are-read-after-a-failed-send`, which is marked as open.

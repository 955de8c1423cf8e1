# A trace invented a failure, and showed wrong tags

**How it showed.** Each claimed message was followed by a receive that failed with `bad_argument`, which the program had never posted. The real receive was shown in context 0. A receive for any tag that hung was shown as waiting for tag 0.

**Found by.** A tester of the operator's tools.

**Cause.** The command that ends a claim was recorded as a receive. A claim's receive was recorded without its claim, and no receive with its mask.

**Fix.** An event says which claim a receive belongs to, or which bits it ignores. The reader leaves out the ends of claims, and takes context, sender and tag from the claim.

**Cost.** Two fields of a trace's events have a further meaning.

**Test.** `tests/cases/trace-invents-a-failure-and-wrong-tags`.

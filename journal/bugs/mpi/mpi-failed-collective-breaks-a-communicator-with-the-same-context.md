# A failed collective broke another communicator with the same context

**How it showed.** A collective fails on one communicator, and those of another fail too, though its calls are right. Both have numbers beyond 32. The program looks for two sets of members that fit today's hash.

**Found by.** The review of the design, by a model.

**Cause.** The context of a communicator's collectives is a hash of its members and its number, and nothing kept two from getting the same.

**Fix.** A member offers no number with which the collectives would get a context that it has in use, knows to be closed, or has freed among the last 64. After a loss or a revocation, those 64 stay barred. The contexts of persistent collectives follow from that of their communicator, and so are apart too.
Making the context from the number alone was argued and dropped: a member that frees a communicator before it hears of its failure would then meet the closed context again for certain.

**Cost.** Each making sorts its members twice more. It was not timed.

**Test.** The case of this name.

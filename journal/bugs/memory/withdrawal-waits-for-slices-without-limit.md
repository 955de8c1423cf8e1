# A withdrawal waited for slices without limit

**How it showed.** Under heavy loss, withdrawals took 5.6 to 7.4 s. Beside a pipelined write from a slow page, one took as long as the page. On a link that had slowed to 100 kbit/s, one had not ended after 9 s.

**Found by.** The independent check of the promises, and a review of the code, both by models.

**Cause.** A closing region refused new slices, but waited for those that had been asked for.

**Fix.** It waits for 2.5 s, as a drop does. Its writes are then aborted with `bad_key` and fenced, and a connection whose lanes still read it is replaced. Only a slow page of the region itself holds it up after that.

**Cost.** Other transfers on such a connection ask for their slices again.

**Test.** The case of this name. Its read did not pass 5 s on the old code, and its three writes did.

# A second shortage of memory completed a receive without a message

**How it showed.** A send ended just as its rank had memory again. In the next shortage, that completion was given once more, to a receive that had the request's number by then. It succeeded, with no byte written.

**Found by.** The independent test of the core, by a model.

**Cause.** Copies that are unread when a shortage ends stay in [the ring of previews](starved-rank-hangs-in-a-barrier.md), and their records are then read in order. The next shortage took such a copy for news.

**Fix.** `PreviewReader::begin` rules out every record before the place where the reading in order has stopped. To empty the ring at the end of a shortage would not do, as the agent may be writing another copy just then.

**Cost.** None.

**Test.** The case of this name.

# A short broadcast succeeds at some members though they disagree

**How it showed.** If members disagree on the root or the length of a broadcast of up to 64 KB, some of them succeed, with the bytes of the root that they named. They learn of the mistake only in a later collective.

**Found by.** A review of the documented limits, by a model.

**Cause.** Nobody waits for the members to which it sends a short broadcast.

**Fix.** None yet. [Four options](some-disagreements-go-unnoticed.md) were argued, and each breaks programs that follow the documents.

**Test.** The case of this name, which is expected to fail.

# Members that reduce with different operators of their own all succeed

**How it showed.** If members give a reduction different functions of their own, and those have the same width and both commute or both don't, no member gets an error. The result has no meaning, and may differ among them.

**Found by.** A review of the documented limits, by a model.

**Cause.** Nothing tells whether two functions in different processes do the same.

**Fix.** None yet. [Four options](some-disagreements-go-unnoticed.md) were argued, and each breaks programs that follow the documents.

**Test.** The case of this name, which is expected to fail.

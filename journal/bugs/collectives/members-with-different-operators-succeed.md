# Members that reduce with different operators of their own all succeed

**How it showed.** If members give a reduction different functions of their own, and those have the same width and both commute or both don't, no member gets an error. The result has no meaning, and may differ among them.

**Found by.** A review of the documented limits, by a model.

**Cause.** Nothing tells whether two functions in different processes do the same.

**Fix.** None. One was built: the signature carried a digest of the function's place in its page, which is the same in every process of one program. The case then held. But two members that summed with two equal lambdas, as the documents allow, got "the members' types or operators differ". So it was undone. Whether two functions do the same can't be decided, and [three other options](some-disagreements-go-unnoticed.md) fail for that reason too.

**Test.** The case of this name, which is expected to fail.

# A large gather fails late at a member that has entered early

**How it showed.** In a group of 132 on 66 machines, one member drops a gather. A second that enters it gets no error until the others enter too.

**Found by.** The independent check of a changed test, by a model.

**Cause.** Above 128 members a farewell goes to a few neighbours, and only those that have entered pass it on. Above 64 machines, a member that waits asks only its partner.

**Fix.** None has been tried. On four machines of 33 ranks it did not show.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.

# A collective blames a leaver that had many broken groups

**How it showed.** One rank of seven is gone, and another's agent is paused for 1 s. Each survivor breaks 256 further groups before it leaves, and some error names a survivor. It showed within 20 s in five runs of five. With 200 further groups, none of 18 jobs did.

**Found by.** A model that staged a documented limit.

**Cause.** A leaver has [last words](collective-blames-a-leaver-whose-farewell-is-slow.md) only for the latest 256 contexts in which it has bidden farewell.

**Fix.** None was built. Any bound has this edge, and without one a leave would send every linked machine a word for each group that ever broke. Words for runs of contexts with one blame would cover most programs, but need another frame.

**Cost.** None.

**Test.** The case of this name, which is expected to fail. The other way to a wrong name, a leaver whose agent goes before it has had a link, has no case.

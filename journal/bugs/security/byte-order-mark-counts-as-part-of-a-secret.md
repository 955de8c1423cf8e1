# A byte-order mark counted as part of a secret

**How it showed.** A mark and five letters passed as a secret of eight. The same phrase with and without the mark made two secrets.

**Found by.** An independent test, by a model.

**Cause.** The text was taken as bytes, and each of its three readers trimmed it differently.

**Why the checks missed it.** The tests' files were written by a program.

**Fix.** `check_phrase` drops the mark and the blanks around a phrase, and counts characters. All three readers use what it returns.

**Cost.** None.

**Test.** `Phrase.WhatAnEditorAddsIsNoPartOfIt` and `Phrase.ItsLengthIsCountedInCharacters`.

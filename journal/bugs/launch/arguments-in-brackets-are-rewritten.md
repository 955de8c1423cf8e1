# Arguments in brackets were rewritten

**How it showed.** Without `--`, a program got `1` and `2` for `'[1,2]'`, and nothing for `'[]'`. `--machine-index 010` meant 8.

**Found by.** A tester of the operator's tools.

**Cause.** The parser of the command line takes brackets for lists, and a leading zero for octal.

**Fix.** The program's words are no list to the parser, and whole numbers lose their leading zeroes first.

**Cost.** None.

**Test.** `tests/cases/arguments-in-brackets-are-rewritten`.

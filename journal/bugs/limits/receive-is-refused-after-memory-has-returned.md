# Receive is refused after memory has returned

**How it showed.** A rank has spent its reserve during a shortage in which it made no call. It then has all the memory that it wants, but its next receive fails with `system`.

**Found by.** The independent test of the fixes to matching, by a model.

**Likely cause.** src/rank/session/report_reader.hpp, `ReportReader::has_memory_for` goes by `is_starved_`. Only `review_memory` clears that, at the watchdog's tick or after a command, and a refused receive is no command.

**Fix.** None has been tried. The finder's idea: Review the memory before a receive is refused. Not tried.

**Test.** The case of this name, which is marked as open.

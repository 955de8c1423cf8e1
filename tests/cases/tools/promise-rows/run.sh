#!/bin/bash
# No bug: the small trials of tests/promises/rows.py that need neither root nor a quick host.
# Promise: the rows of tests/promises/promises.md that the trials are named after.
. "$(dirname "$0")/../../lib.sh"
/usr/bin/python3 "$here/../../../promises/borders.py" || broken "a rule misjudges a made-up record"
TMPDIR=$work /usr/bin/python3 "$here/../../../promises/rows.py" "$checkout"

#!/usr/bin/env bash
# Bug: The launchers' connection is reset during a cut of 1.9 s, and another such cut follows 0.56 s later. Every job is stopped.
# Promise: docs/contract.md: neither a reset between live peers nor such cuts cause an error. (C23, C24)
# Cause: That of harmless-cuts-in-a-row-stop-the-job, whose job this runs. The one dial missed the lull, and the link ended 3.5 s after the reset.
RESET=1 exec bash "$(dirname "$0")/../harmless-cuts-in-a-row-stop-the-job/run.sh" "$@"

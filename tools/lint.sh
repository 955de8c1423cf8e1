#!/usr/bin/env bash
# lint.sh BUILD PATTERN JOBS: runs clang-tidy on each source of the build whose path matches the
# pattern, and prints only the findings.
set -euo pipefail

build=$1 pattern=$2 jobs=$3

jq --raw-output '.[].file' "$build/compile_commands.json" | grep -E "$pattern" | sort -u |
  xargs --delimiter='\n' --max-procs="$jobs" --max-args=1 /usr/bin/python3 "$(dirname "$0")/tidy.py" "$build" 2>&1 |
  sed -E '/^[0-9]+ warnings? generated\.$/d'

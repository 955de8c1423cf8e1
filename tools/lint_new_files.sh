#!/usr/bin/env bash
# lint_new_files.sh BUILD JOBS: lints the scripts and the tests that have been added since version 0.1, and checks the types
# of new Python that is not a test. Older files are exempt. `make lint` covers all C++ of the product, old and new.
set -euo pipefail
cd "$(dirname "$0")/.."
build=$1 jobs=$2 status=0
version_0_1=895818fe
added=$(git diff -l0 --find-renames=30% --diff-filter=A --name-only $version_0_1)

# check PATTERN COMMAND...: runs the command on the new files whose path or first line matches.
check() {
  local pattern=$1 file
  shift
  for file in $added; do
    if [[ "$file $(head -n 1 "$file" | tr -d '\0')" =~ $pattern ]]; then echo "$file"; fi
  done | xargs --no-run-if-empty "$@" || status=1
}

python='(\.py | #!.*python)'
check "$python" /usr/bin/python3 -m flake8 --max-line-length 160
check "^(bench|examples|src|tools)/[^ ]*$python" --max-args=1 /usr/bin/python3 -m mypy --strict --no-error-summary --cache-dir "$build/mypy"
check '(\.sh | #!.*sh$)' shellcheck --shell=bash --severity=warning --exclude=SC1090,SC2046,SC2154

tests=$(grep -E '^tests/.*\.c(pp)?$' <<< "$added" | paste -sd '|') || true
[[ -z $tests ]] || tools/lint.sh "$build" "/($tests)\$" "$jobs" || status=1
exit $status

#!/usr/bin/env bash
# Bug: Only rank 0 of a team of two marks its steps. It is killed, and a spare takes over. The trace lays both generations over each other, and loses the slowest step.
# Found by: the independent review of a fix, by a model.
# Promise: docs/inspecting.md: "A team's steps are numbered in the order taken, through all its generations", and the five slowest are explained.
# Cause: find_series (src/cli/trace/critical_path.cpp) takes two endpoints that have marked for one generation of two ranks. With CONTROL=1 both ranks mark.
[ -n "${CONTROL:-}" ] || export ONLY_RANK_0_MARKS=1
SLOTS=2 exec bash "$(dirname "$0")/../trace-loses-steps-when-spares-replace-all-workers/run.sh" "$@"

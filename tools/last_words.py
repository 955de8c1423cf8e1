#!/usr/bin/python3
"""Prints the end of each failed test's output, from CTest's JUnit files.

The presets are tested side by side, so the reason for a failure lies thousands of lines back in the
log. `make test` repeats it at the very end, where whoever has only the log's tail can read it.
"""
import sys
from pathlib import Path
from xml.etree import ElementTree

LINES = 24


def last_words(case):
    lines = (case.findtext("system-out") or "").splitlines()
    return [line for line in lines if line.strip() and not line.startswith("[       OK ]")][-LINES:]


for path in filter(Path.exists, map(Path, sys.argv[1:])):
    for case in ElementTree.parse(path).iterfind("testcase[failure]"):
        print(f"--- {path.parent.name}: {case.get('name')} ended with", *last_words(case), sep="\n")

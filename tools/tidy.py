#!/usr/bin/env python3
"""tidy.py BUILD SOURCE: runs clang-tidy on one source of the build, unless the very same input has passed before.

The input is the source with all that it includes, its flags, the checks and the linter's version.
It has no path of the checkout, so clones share the results."""
import hashlib
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "orrery" / "tidy"


def output_of(command: list[str], folder: str = ".") -> bytes:
    return subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, check=True).stdout


def digest_of_input(build: str, source: str) -> str:
    parts = [output_of(["clang-tidy-16", "--version"]), output_of(["clang-tidy-16", "-p", build, "--dump-config", source])]
    for entry in json.loads(Path(build, "compile_commands.json").read_text()):
        if entry["file"] == source:
            flags = shlex.split(entry["command"])[1:]
            text = output_of(["clang-16", *flags, "-w", "-E", "-frewrite-includes", "-o", "-"], entry["directory"])
            parts += [entry["command"].encode(), text]
    return hashlib.sha256(b"\0".join(parts).replace(bytes(ROOT), b"")).hexdigest()


def main(build: str, source: str) -> int:
    mark = PASSED / digest_of_input(build, source)
    if mark.exists():
        return 0
    if subprocess.run(["clang-tidy-16", "-p", build, "--quiet", source]).returncode != 0:
        return 1
    PASSED.mkdir(parents=True, exist_ok=True)
    mark.touch()
    return 0


sys.exit(main(*sys.argv[1:]))

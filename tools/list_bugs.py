#!/usr/bin/env python3
"""Rewrites the README's known issues and the journal's index from tests/cases and journal/.

A file tests/cases/NAME/open has one of the KINDS on its first line, and then what a user must know.
With --check nothing is written, and the status is 1 if a list is out of date or a case has no page."""
import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CASES = ROOT / "tests" / "cases"
JOURNAL = ROOT / "journal"
# Worst first.
KINDS = ["Wrong answers and lost data", "Security", "Hangs and crashes", "Late errors and false losses", "Late transfers", "Other"]
BEGIN, END = "<!-- tools/list_bugs.py writes from here. -->\n", "<!-- It writes up to here. -->\n"


def open_bugs():
    for marker in sorted(CASES.glob("*/open")):
        kind, _, text = marker.read_text().partition("\n")
        if kind not in KINDS:
            sys.exit(f"The first line of {marker.relative_to(ROOT)} must be one of: {'; '.join(KINDS)}")
        yield marker.parent.name, kind, " ".join(text.split())


def known_issues():
    bugs, lines = list(open_bugs()), []
    for kind in KINDS:
        entries = [f"- {text} Test: [`{name}`](tests/cases/{name}/run.sh)." for name, its_kind, text in bugs if its_kind == kind]
        if entries:
            lines += [f"**{kind}**", "", *entries, ""]
    return "\n" + "\n".join(lines) + "\n"


def readme():
    before, rest = (ROOT / "README.md").read_text().split(BEGIN)
    return before + BEGIN + known_issues() + END + rest.split(END)[1]


def heading_for(page):
    if (CASES / page.stem / "open").exists():
        return "Open bugs"
    return "Closed bugs" if "**How it showed" in page.read_text() else "Designs and measurements"


def index():
    lines = ["# The journal", "", "One page for each bug and each design decision. `tools/list_bugs.py` writes this index."]
    pages = [page for page in sorted(JOURNAL.glob("*.md")) if page.name != "README.md"]
    for heading in ("Open bugs", "Closed bugs", "Designs and measurements"):
        lines += ["", f"## {heading}", ""]
        for page in pages:
            if heading_for(page) == heading:
                title = re.match(r"#* *(.*)", page.read_text())[1]
                lines.append(f"- [{title}]({page.name})")
    return "\n".join(lines) + "\n"


def main():
    faults = [f"journal/{script.parent.name}.md is missing" for script in sorted(CASES.glob("*/run.sh"))
              if not (JOURNAL / f"{script.parent.name}.md").exists()]
    for path, text in ((ROOT / "README.md", readme()), (JOURNAL / "README.md", index())):
        if "--check" not in sys.argv:
            path.write_text(text)
        elif not path.exists() or path.read_text() != text:
            faults.append(f"{path.relative_to(ROOT)} is out of date: run tools/list_bugs.py")
    sys.exit("\n".join(faults) or None)


main()

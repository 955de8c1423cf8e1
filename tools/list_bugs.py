#!/usr/bin/env python3
"""Rewrites the lists of open bugs and the journal's index, from tests/cases and journal/.

A file tests/cases/AREA/NAME/open has one of the KINDS on its first line, and then what a user must know.
With --check nothing is written, and the status is 1 if a list is out of date or a case has no page."""
import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CASES = ROOT / "tests" / "cases"
JOURNAL = ROOT / "journal"
LIMITS = ROOT / "docs" / "limits.md"
ALL_BUGS = CASES / "open-bugs.md"
# Worst first.
KINDS = ["Wrong answers and lost data", "Security", "Hangs and crashes", "Late errors and false losses", "Late transfers", "Other"]
# The manual lists those that can cost an answer, or the job.
GRAVE_KINDS = KINDS[:3]
BEGIN, END = "<!-- tools/list_bugs.py writes from here. -->\n", "<!-- It writes up to here. -->\n"


def open_bugs():
    for marker in sorted(CASES.glob("*/*/open")):
        kind, _, text = marker.read_text().partition("\n")
        if kind not in KINDS:
            sys.exit(f"The first line of {marker.relative_to(ROOT)} must be one of: {'; '.join(KINDS)}")
        yield marker.parent.relative_to(CASES), kind, " ".join(text.split())


def by_kind(kinds, folder):
    """`folder` leads from the page to the cases."""
    lines = []
    for kind in kinds:
        entries = [f"- {text} Test: [`{case.name}`]({folder}{case}/run.sh)." for case, its_kind, text in open_bugs() if its_kind == kind]
        if entries:
            lines += [f"### {kind}", "", *entries, ""]
    return lines


def with_list(path, lines):
    before, rest = path.read_text().split(BEGIN)
    return before + BEGIN + "\n" + "\n".join(lines) + "\n" + END + rest.split(END)[1]


def page_of(case):
    return JOURNAL / "bugs" / case.parent.name / f"{case.name}.md"


def title_of(page):
    return re.match(r"#* *(.*)", page.read_text())[1]


def links(pages):
    return [f"- [{title_of(page)}]({page.relative_to(JOURNAL)})" for page in pages]


def index():
    decisions = [page for page in sorted(JOURNAL.glob("*.md")) if page.name != "README.md"]
    still_open = [page_of(marker.parent) for marker in sorted(CASES.glob("*/*/open")) if page_of(marker.parent).exists()]
    superseded = [page for page in decisions if "\n**Superseded.**" in page.read_text()]
    standing = [page for page in decisions if page not in superseded]
    sections = {"Standing decisions, and measurements": standing, "Superseded decisions": superseded, "Open bugs": still_open}
    for area in sorted((JOURNAL / "bugs").iterdir()):
        sections[f"Closed bugs: {area.name}"] = [page for page in sorted(area.glob("*.md")) if page not in still_open]
    lines = ["# The journal", "", "One page for each design decision and each bug. `tools/list_bugs.py` writes this index."]
    for heading, pages in sections.items():
        lines += ["", f"## {heading}", "", *links(pages)]
    return "\n".join(lines) + "\n"


def main():
    pages = [page_of(script.parent) for script in sorted(CASES.glob("*/*/run.sh"))]
    faults = [f"{page.relative_to(ROOT)} is missing" for page in pages if not page.exists()]
    texts = {
        LIMITS: with_list(LIMITS, by_kind(GRAVE_KINDS, "../tests/cases/")),
        ALL_BUGS: with_list(ALL_BUGS, by_kind(KINDS, "")),
        JOURNAL / "README.md": index(),
    }
    for path, text in texts.items():
        if "--check" not in sys.argv:
            path.write_text(text)
        elif not path.exists() or path.read_text() != text:
            faults.append(f"{path.relative_to(ROOT)} is out of date: run tools/list_bugs.py")
    sys.exit("\n".join(faults) or None)


main()

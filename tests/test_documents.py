"""What refers to other files stays true as they change, and the manual stays short enough to read."""

import json
import re
import runpy

import pytest

from lab.build import ROOT

PAGES = [
    *ROOT.glob("*.md"),
    *(page for folder in ("bench", "docs", "journal") for page in (ROOT / folder).rglob("*.md")),
]


def links(page):
    """Each link within the repository, as the file that it leads to and its anchor."""
    targets = re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text())
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in targets]


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_leads_somewhere():
    found = [(page, file, anchor) for page in PAGES for file, anchor in links(page)]
    broken = [(page, file, at) for page, file, at in found if not file.exists() or (at and at not in anchors(file))]
    assert found and not broken


@pytest.mark.parametrize("folder", ["docs", "journal"])
def test_the_index_lists_every_page(folder):
    index = ROOT / folder / "README.md"
    bugs = set(ROOT.glob("journal/bugs/[A-Z][0-9]*-*.md"))  # found by their IDs
    assert not set((ROOT / folder).rglob("*.md")) - {index} - bugs - {file for file, _ in links(index)}


def test_every_page_that_the_code_names_exists():
    kinds = {"crates": "*.rs", "python": "*.py", "deploy": "*"}
    files = [file for folder, kind in kinds.items() for file in (ROOT / folder).rglob(kind) if file.is_file()]
    named = {page for file in files for page in re.findall(r"docs/[\w/-]+\.md", file.read_text())}
    assert named and not [page for page in named if not (ROOT / page).exists()]


def written_words(page):
    """Its prose, tables and examples. Marks that stand alone, such as a table's rules, are no words."""
    return sum(bool(re.search(r"\w", word)) for word in page.read_text().split())


def test_the_manual_and_the_readme_keep_to_their_budgets():
    assert 0 < sum(map(written_words, (ROOT / "docs").rglob("*.md"))) <= 32_000
    assert 0 < written_words(ROOT / "README.md") <= 600


def test_every_planted_bug_still_has_its_place():
    bugs = runpy.run_path(str(ROOT / "bench/sabotage"))["BUGS"]
    edits = [(bug.name, ROOT / "crates" / file, old) for bug in bugs for file, old, _ in bug.edits]
    assert edits and not [name for name, file, old in edits if old not in file.read_text()]


def test_every_alert_and_kind_of_error_is_in_the_runbook():
    rules, runbook = (ROOT / "deploy/alerts.yml").read_text(), ROOT / "docs/runbook.md"
    kinds = json.loads((ROOT / "docs/openapi.json").read_text())["components"]["schemas"]["ErrorKind"]["enum"]
    alerts, sections = re.findall(r"alert: (\w+)", rules), re.findall(r"docs/runbook.md#([\w-]+)", rules)
    assert not [name for name in alerts + kinds if f"`{name}`" not in runbook.read_text()]
    assert len(sections) == len(alerts) > 0 and set(sections) <= anchors(runbook)

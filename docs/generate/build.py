"""Builds the manual into the folder that is given, with Zensical. Any warning, such as of a broken link, is an error."""

import json
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from references import DOCS, ROOT, commands, routes

GENERATED = {"reference/command.md": commands, "reference/http.md": routes}


def navigation() -> list[object]:
    """The sections and pages of docs/README.md, in its order."""
    sections: list[object] = [{"Home": "README.md"}]
    for section in (DOCS / "README.md").read_text().split("\n## ")[1:]:
        pages = re.findall(r"\[([^]]+)\]\(([\w/-]+\.md)\)", section)
        sections.append({section.partition("\n")[0]: [{title: path} for title, path in pages]})
    return sections


def for_the_site(page: Path) -> str:
    """The site has no source code or journal, so a link to those becomes a path."""

    def rewrite(link: re.Match[str]) -> str:
        target = (page.parent / link[2]).resolve()
        if target.is_relative_to(DOCS) or not target.exists():
            return link[0]
        name = str(target.relative_to(ROOT))
        return f"`{name}`" if link[1].strip("`") == name else f"{link[1]} (`{name}`)"

    text = re.sub(r"\[([^]]+)\]\((\.\./[^)#]*)[^)]*\)", rewrite, page.read_text())
    generate = GENERATED.get(str(page.relative_to(DOCS)))
    return "\n\n".join([text, *generate()]) if generate else text


def build(out: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        stage = Path(name)
        shutil.copytree(DOCS, stage / "docs", ignore=shutil.ignore_patterns("generate"))
        shutil.copytree(ROOT / "python", stage / "python", ignore=shutil.ignore_patterns("lib", "__pycache__"))
        for page in DOCS.rglob("*.md"):
            (stage / page.relative_to(ROOT)).write_text(for_the_site(page))
        settings = (DOCS / "generate/site.yml").read_text()
        (stage / "mkdocs.yml").write_text(f"{settings}\nnav: {json.dumps(navigation())}\n")
        subprocess.run([sys.executable, "-m", "zensical", "build", "--strict"], cwd=stage, check=True)
        shutil.copytree(stage / "site", out, dirs_exist_ok=True)


if __name__ == "__main__":
    build(Path(sys.argv[1]))

"""Every link between the Markdown pages resolves, and so does every reference to a page in the sources."""

import re

from harness.process import E2E_DIRECTORY

SOURCE_DIRECTORY = E2E_DIRECTORY.parents[1]
PAGE_PATTERNS = ("*.md", "docs/*.md", "journal/*.md")
CODE_DIRECTORIES = (".ci", "bench", "lab", "packaging", "src", "tests")
FENCED_CODE = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)


def read_prose(page):
    return FENCED_CODE.sub("", page.read_text())


def list_headings(page):
    return re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)


def list_anchors(page):
    """Returns the anchors that GitHub gives the headings."""
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in list_headings(page)]


def list_broken_links(page):
    prose = re.sub(r"`[^`\n]*`", "", read_prose(page))
    broken_links = []
    for link in re.findall(r'(?:\]\(|<img src=")([^)":]+)[)"]', prose):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def search_sources(pattern, directories):
    """Returns the path of each match's file, and the match's group."""
    return [
        (path.relative_to(SOURCE_DIRECTORY), match)
        for directory in directories
        for path in (SOURCE_DIRECTORY / directory).rglob("*")
        if path.is_file() and "__pycache__" not in path.parts
        for match in re.findall(pattern, path.read_text(errors="replace"))
    ]


def test_broken_links_are_detected(tmp_path):
    (tmp_path / "other").write_text("# 1. The `first` step\n```sh\n# A comment\n```\n")
    page = tmp_path / "page"
    page.write_text(
        "## Limits\n[a](other#1-the-first-step) [b](#limits) [c](https://example.org/x) `f[0](x)`\n"
        '[d](absent) [e](other#a-comment) [f](#first) <img src="absent.png">\n'
    )
    assert list_broken_links(page) == ["absent", "other#a-comment", "#first", "absent.png"]


def test_links_and_anchors_resolve():
    pages = [page for pattern in PAGE_PATTERNS for page in SOURCE_DIRECTORY.glob(pattern)]
    assert SOURCE_DIRECTORY / "docs/runbook.md" in pages
    assert [(page.name, link) for page in pages for link in list_broken_links(page)] == []


def test_pages_that_the_sources_name_exist():
    references = search_sources(r"\b((?:docs|journal)/[\w-]+\.md)", CODE_DIRECTORIES)
    assert references
    assert [(path, page) for path, page in references if not (SOURCE_DIRECTORY / page).exists()] == []


def test_runbook_sections_that_messages_name_exist():
    references = search_sources(r'"([A-Z][\w ]+)\\?" in (?:the )?runbook', ("packaging", "src"))
    assert references
    headings = list_headings(SOURCE_DIRECTORY / "docs/runbook.md")
    assert [(path, title) for path, title in references if title not in headings] == []

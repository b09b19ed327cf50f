"""Marks the tests of open bugs as expected to fail.

Each file in known_issues/ is one bug. Lines that start with `#` describe it. Every other line is a test, as
`FILE::NAME[PARAMETERS]`, and must fail. After ` # race` the test may also pass. After ` # ceph N` the line
applies only to that major version of Ceph.
"""

import re
from pathlib import Path

import pytest

from harness.process import get_ceph_major_version

KNOWN_ISSUES_DIRECTORY = Path(__file__).parents[1] / "known_issues"
TEST_LINE_PATTERN = re.compile(r"(?P<test_id>.+?)(?: # ceph (?P<version>\d+))?(?P<race> # race)?")


def read_marks():
    """Returns the xfail mark of each test id."""
    marks = {}
    for path in KNOWN_ISSUES_DIRECTORY.glob("*.txt"):
        for line in path.read_text().splitlines():
            if not line or line.startswith("#"):
                continue
            match = TEST_LINE_PATTERN.fullmatch(line)
            if match["version"] is None or int(match["version"]) == get_ceph_major_version():
                marks[match["test_id"]] = pytest.mark.xfail(reason=path.stem, strict=not match["race"])
    return marks


def mark_expected_failures(items):
    marks = read_marks()
    for item in items:
        if mark := marks.get(f"{item.path.name}::{item.name}"):
            item.add_marker(mark)

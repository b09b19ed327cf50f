"""Marks the tests of open bugs as expected to fail.

Each file in known_issues/ is one bug. Lines that start with `#` describe it. Every other line is
`FILE::NAME[PARAMETERS] fails with PATTERN`. That test must raise an AssertionError whose message matches
the regular expression PATTERN. A pass, or any other error, fails the test.
"""

import functools
import re
from pathlib import Path

import pytest

KNOWN_ISSUES_DIRECTORY = Path(__file__).parents[1] / "known_issues"


class KnownIssueError(Exception):
    """The failure that a known issue describes."""


def read_known_issues():
    """Returns the issue's name and the pattern of each test id."""
    issues = {}
    for path in KNOWN_ISSUES_DIRECTORY.glob("*.txt"):
        for line in path.read_text().splitlines():
            if line and not line.startswith("#"):
                test_id, pattern = line.split(" fails with ", 1)
                issues[test_id] = path.stem, pattern
    return issues


def convert_matching_failure(function, pattern):
    """Returns `function`, which now raises KnownIssueError for an AssertionError that matches `pattern`."""

    @functools.wraps(function)
    def run_test(**arguments):
        try:
            function(**arguments)
        except AssertionError as error:
            if re.search(pattern, str(error)):
                raise KnownIssueError(error) from error
            raise

    return run_test


def mark_expected_failures(items):
    issues = read_known_issues()
    for item in items:
        if issue := issues.get(f"{item.path.name}::{item.name}"):
            name, pattern = issue
            item.obj = convert_matching_failure(item.obj, pattern)
            item.add_marker(pytest.mark.xfail(reason=name, strict=True, raises=KnownIssueError))

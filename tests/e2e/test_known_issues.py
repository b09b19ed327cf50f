"""An expected failure accepts only the error that it names."""

import pytest

from harness.known_issues import KnownIssueError, convert_matching_failure


@pytest.mark.parametrize(
    "error, expected_type",
    [
        (AssertionError("peak memory grew by 9 MiB"), KnownIssueError),
        (AssertionError("nsrebuild exited with 1"), AssertionError),
        (OSError("peak memory grew"), OSError),
    ],
)
def test_only_the_named_assertion_is_a_known_issue(error, expected_type):
    def raise_error():
        raise error

    with pytest.raises(expected_type):
        convert_matching_failure(raise_error, "memory grew")()

"""A home with mode 0750 and its user's own group is as private as one with mode 0700."""

import pytest

from test_report_privacy import OTHER_USER, PRIVATE_NAME, USER, list_pages_with_name, lose_dirfrags


@pytest.mark.parametrize("home_mode", [0o750, 0o700], ids=oct)
def test_former_owner_of_a_received_directory_gets_no_name_in_a_home(cluster, home_mode):
    entries = [
        ("/home/", 0, 0, 0o755),
        ("/home/user/", USER, USER, home_mode),
        ("/home/user/received/", OTHER_USER, OTHER_USER, 0o777),
        (f"/home/user/received/{PRIVATE_NAME}", USER, USER, 0o600),
    ]
    lose_dirfrags(cluster, entries, ["/home/user/received"])

    assert OTHER_USER not in list_pages_with_name(cluster, "owner"), "another user's page has a private name"

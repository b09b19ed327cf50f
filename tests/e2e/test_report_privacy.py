"""Who gets which name in `report --split-by`."""

import pytest

from harness import damage
from harness.access_model import ACCESS_ACL, NAMED_GROUP, NAMED_USER, encode_acl
from harness.restore import create_entries

USER, OTHER_USER, GROUP = 1001, 1002, 2001
PRIVATE_NAME = "private-name"


def list_pages_with_name(cluster, split_by):
    """Returns the ids of the users or groups whose files have PRIVATE_NAME, and None for everyone."""
    cluster.run_nsrebuild("plan")
    result = cluster.query_nsrebuild(
        "report", "--split-by", split_by, f"--output={cluster.directory}/{split_by}/"
    )
    return [
        report.get("uid", report.get("gid"))
        for report in result["reports"]
        if any(
            PRIVATE_NAME in (cluster.directory / report[key]).read_text()
            for key in ("html", "csv", "findings_csv")
        )
    ]


def lose_dirfrags(cluster, entries, lost_paths, acl=None):
    """`acl` is for the first entry."""
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        if acl:
            client.setxattr(entries[0][0], ACCESS_ACL, acl, 0)
        inodes = [client.get_inode(path) for path in lost_paths]
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, *inodes)


def test_ancestor_without_attributes_hides_the_names_below_it(cluster):
    entries = [
        ("/home/", 0, 0, 0o755),
        ("/home/user/", USER, USER, 0o700),
        ("/home/user/.bashrc", USER, USER, 0o644),
        ("/home/user/received/", OTHER_USER, OTHER_USER, 0o775),
        (f"/home/user/received/{PRIVATE_NAME}", USER, USER, 0o600),
    ]
    lose_dirfrags(cluster, entries, ["/home", "/home/user/received"])

    assert list_pages_with_name(cluster, "owner") == []


def test_user_below_the_directories_of_other_groups_gets_a_page(cluster):
    entries = [
        ("/institute/", 0, 2000, 0o750),
        ("/institute/cancer/", 0, GROUP, 0o770),
        ("/institute/cancer/user/", USER, USER, 0o750),
        (f"/institute/cancer/user/{PRIVATE_NAME}", USER, USER, 0o640),
    ]
    lose_dirfrags(cluster, entries, ["/institute/cancer/user"])

    assert list_pages_with_name(cluster, "owner") == [USER]


@pytest.mark.parametrize(
    "outer_gid, acl, expected_pages",
    [
        (GROUP, encode_acl(7, 0, 0, (NAMED_USER, 5, OTHER_USER)), []),
        (0, encode_acl(7, 5, 5, (NAMED_GROUP, 0, GROUP)), []),
        (GROUP, encode_acl(7, 5, 0, (NAMED_USER, 5, OTHER_USER)), [GROUP]),
    ],
    ids=["mask", "denied_group", "added_user"],
)
def test_group_gets_only_the_names_that_the_acl_lets_it_list(cluster, outer_gid, acl, expected_pages):
    entries = [
        ("/study/", USER, outer_gid, 0o700),
        ("/study/run/", USER, GROUP, 0o755),
        (f"/study/run/{PRIVATE_NAME}", USER, GROUP, 0o644),
    ]
    lose_dirfrags(cluster, entries, ["/study/run"], acl)

    assert list_pages_with_name(cluster, "group") == expected_pages


@pytest.mark.parametrize("sharing", ["rename", "chmod", None])
def test_group_gets_no_name_from_before_a_directory_was_shared(cluster, sharing):
    """Without `sharing`, the group could always list the directory."""
    entries = [
        ("/home/", USER, GROUP, 0o700 if sharing else 0o750),
        ("/project/", 0, GROUP, 0o2770),
        ("/home/draft/", USER, GROUP, 0o775),
        *((f"/home/draft/{PRIVATE_NAME}-{kind}", USER, GROUP, 0o644) for kind in ("renamed", "deleted")),
    ]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        client.rename(f"/home/draft/{PRIVATE_NAME}-renamed", "/home/draft/sample")
        client.unlink(f"/home/draft/{PRIVATE_NAME}-deleted")
        if sharing == "rename":
            client.rename("/home/draft", "/project/final")
        elif sharing == "chmod":
            client.chmod("/home", 0o750)
    cluster.fail_filesystem()

    assert list_pages_with_name(cluster, "group") == ([] if sharing else [GROUP])
    assert list_pages_with_name(cluster, "owner") == [USER]

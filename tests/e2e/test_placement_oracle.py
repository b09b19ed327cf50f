"""The oracle for each inode's location can fail. These tests need no cluster."""

import collections
import types

import pytest

from harness import decoding, objects
from harness.differences import UNEXPECTED_NAME, Difference
from harness.evidence import STRAY_DIRECTORIES, Evidence, list_placement_problems
from harness.losses import LossChecker
from harness.name_hash import list_covering_dirfrags
from harness.views import HEAD, HEAD_SNAP_ID, ROOT_INODE, View

DIRECTORY, SUBDIRECTORY, FILE, BUCKET = range(0x10000000000, 0x10000000004)
ROOT_FRAG, LEFT_FRAG, RIGHT_FRAG = (
    objects.format_object_name(DIRECTORY, frag) for frag in (0, 0x1000000, 0x1800000)
)
ALL_FRAGS = {ROOT_FRAG, LEFT_FRAG, RIGHT_FRAG}
# Where the MDS of Ceph 16.2.15 stored these names.
STORED_NAMES = {
    LEFT_FRAG: "d0 d1 f14 f17 f21 f37 f49 f54 f59".split(),
    RIGHT_FRAG: "d2 f1 f10 f11 f16 f30 f44 f5 f57 f58".split(),
}


def make_evidence(locations, dirfrags=(), existing_inodes=(), named_inodes=()):
    """Each inode of `locations` has one claim, at version 10."""
    evidence = Evidence.__new__(Evidence)
    evidence.versions = collections.defaultdict(dict)
    for member in "occupants", "stored_locations", "copies", "dentries", "dirfrags":
        setattr(evidence, member, collections.defaultdict(set))
    for inode, location in locations.items():
        evidence._add_claim(inode, location, 10)
    evidence.dirfrags[DIRECTORY] = set(dirfrags)
    evidence.existing_inodes, evidence.named_inodes = set(existing_inodes), set(named_inodes)
    evidence.linked_inodes, evidence.corrupt_locations, evidence.queued_inodes = set(), set(), set()
    evidence.superseded_inodes = set()
    return evidence


def make_views(inodes_by_path):
    tree = {path: types.SimpleNamespace(inode=inode) for path, inode in inodes_by_path.items()}
    return {HEAD: View("/", HEAD_SNAP_ID, tree)}


def test_covering_dirfrags_are_those_of_the_mds():
    for dirfrag, names in STORED_NAMES.items():
        for name in names:
            assert list_covering_dirfrags(ALL_FRAGS, name) == [ROOT_FRAG, dirfrag]


@pytest.mark.parametrize(
    "lost_dirfrags, left_version, is_required",
    [(set(), 20, False), ({RIGHT_FRAG}, 20, False), ({LEFT_FRAG}, 20, True), (set(), 5, True)],
    ids=["intact", "other dirfrag lost", "own dirfrag lost", "only the other dirfrag is later"],
)
def test_only_the_dirfrag_of_a_name_supersedes_it(monkeypatch, lost_dirfrags, left_version, is_required):
    versions = {ROOT_FRAG: 0, LEFT_FRAG: left_version, RIGHT_FRAG: 20}
    monkeypatch.setattr(objects, "read_fnode_version", lambda cluster, name: versions[name])
    locations = {FILE: (DIRECTORY, STORED_NAMES[LEFT_FRAG][0])}
    evidence = make_evidence(locations, ALL_FRAGS - lost_dirfrags, named_inodes={FILE})
    evidence.exclude_superseded_inodes(None, make_evidence({FILE: (ROOT_INODE, "renamed")}, ALL_FRAGS))
    assert (FILE in evidence.named_inodes) == evidence.can_place(FILE) == is_required


@pytest.mark.parametrize(
    "file_parent, has_backtrace, has_snapshots, is_accepted",
    [
        (ROOT_INODE, False, True, True),
        (SUBDIRECTORY, False, True, False),
        (ROOT_INODE, True, True, False),
        (ROOT_INODE, False, False, False),
    ],
    ids=["no descendant", "descendant", "own backtrace", "no snapshots"],
)
def test_live_directory_in_lost_and_found(file_parent, has_backtrace, has_snapshots, is_accepted):
    locations = {DIRECTORY: (ROOT_INODE, "d"), SUBDIRECTORY: (DIRECTORY, "s"), FILE: (file_parent, "f")}
    evidence = make_evidence(locations, existing_inodes={FILE, DIRECTORY} if has_backtrace else {FILE})
    views = make_views({"/": ROOT_INODE, "/lost+found": BUCKET, "/lost+found/d": DIRECTORY})
    replayed_views = make_views({"/": ROOT_INODE, "/d": DIRECTORY})
    problems = list_placement_problems(evidence, views, replayed_views, has_snapshots)
    assert any(problem.startswith(f"{DIRECTORY:x}") for problem in problems) != is_accepted


@pytest.mark.parametrize("corrupt_name, is_required", [("file", True), ("other", False)])
def test_corrupt_dentry_hides_only_its_own_name(monkeypatch, corrupt_name, is_required):
    monkeypatch.setattr(objects, "read_fnode_version", lambda cluster, name: 20)
    evidence = make_evidence({FILE: (DIRECTORY, "file")}, {ROOT_FRAG}, named_inodes={FILE})
    evidence.corrupt_locations.add((DIRECTORY, corrupt_name))
    evidence.exclude_superseded_inodes(None, make_evidence({FILE: (ROOT_INODE, "renamed")}, {ROOT_FRAG}))
    assert (FILE in evidence.named_inodes) == is_required


@pytest.mark.parametrize(
    "queued_inode, actual_inodes, is_accepted",
    [
        (DIRECTORY, {"/lost+found/f": FILE}, True),
        (SUBDIRECTORY, {"/lost+found/f": FILE}, False),
        (DIRECTORY, {"/elsewhere": FILE}, False),
        (DIRECTORY, {}, False),
    ],
    ids=["parent queued", "other directory queued", "outside lost+found", "unreachable"],
)
def test_live_file_of_a_directory_in_the_purge_queue(queued_inode, actual_inodes, is_accepted):
    evidence = make_evidence({FILE: (DIRECTORY, "f")}, existing_inodes={FILE})
    evidence.queued_inodes.add(queued_inode)
    views = make_views({"/": ROOT_INODE, "/lost+found": BUCKET, **actual_inodes})
    problems = list_placement_problems(evidence, views, make_views({"/": ROOT_INODE, "/f": FILE}), False)
    assert (problems == []) == is_accepted


@pytest.mark.parametrize(
    "deleted_inode, actual_inodes, is_accepted",
    [
        (DIRECTORY, {"/lost+found/f": FILE}, True),
        (SUBDIRECTORY, {"/lost+found/f": FILE}, False),
        (DIRECTORY, {"/elsewhere": FILE}, False),
        (DIRECTORY, {}, False),
        (DIRECTORY, {"/lost+found/f": FILE, "/d": DIRECTORY}, False),
    ],
    ids=["parent deleted", "other directory deleted", "outside lost+found", "unreachable", "parent returned"],
)
def test_live_file_of_a_directory_that_is_a_stray(deleted_inode, actual_inodes, is_accepted):
    locations = {FILE: (DIRECTORY, "f"), deleted_inode: (STRAY_DIRECTORIES[0], "stray")}
    evidence = make_evidence(locations, existing_inodes={FILE})
    if "/d" in actual_inodes:  # A claim that ties with the stray dentry.
        evidence.versions[DIRECTORY][ROOT_INODE, "d"] = max(evidence.versions[DIRECTORY].values())
    views = make_views({"/": ROOT_INODE, "/lost+found": BUCKET, **actual_inodes})
    problems = list_placement_problems(evidence, views, make_views({"/": ROOT_INODE, "/f": FILE}), False)
    assert (problems == []) == is_accepted


@pytest.mark.parametrize(
    "dirfrag_mtime, surviving_dirfrags, was_stored, may_return",
    [
        (11, {ROOT_FRAG}, False, False),
        (9, {ROOT_FRAG}, False, True),
        (11, set(), False, True),
        (11, {ROOT_FRAG}, True, True),
    ],
    ids=["later dirfrag", "earlier dirfrag", "lost dirfrag", "lost dentry"],
)
def test_link_that_a_peer_has_renamed(monkeypatch, dirfrag_mtime, surviving_dirfrags, was_stored, may_return):
    """The rename is at time 10, and no surviving dirfrag has the name."""
    monkeypatch.setattr(decoding, "read_fnode_mtime", lambda *_: dirfrag_mtime)
    location = DIRECTORY, "link"
    evidence, original = make_evidence({}, surviving_dirfrags), make_evidence({}, {ROOT_FRAG})
    original.stored_locations[DIRECTORY] = {location} if was_stored else set()
    evidence.renamed_links = {(location, FILE): 10}
    evidence.exclude_superseded_links(None, original)
    assert bool(evidence.renamed_links) == may_return


@pytest.mark.parametrize(
    "dirfrag_mtime, surviving_dirfrags, may_return",
    [(11, {ROOT_FRAG}, False), (10, {ROOT_FRAG}, True), (11, set(), True)],
    ids=["later dirfrag", "journaled fnode", "lost dirfrag"],
)
def test_journaled_link(monkeypatch, dirfrag_mtime, surviving_dirfrags, may_return):
    """The journal ends at time 10, and no surviving dirfrag has the name."""
    monkeypatch.setattr(decoding, "read_fnode_mtime", lambda *_: dirfrag_mtime)
    monkeypatch.setattr(objects, "read_fnode_version", lambda *_: 6)
    location = DIRECTORY, "link"
    evidence, original = make_evidence({FILE: location}, surviving_dirfrags), make_evidence({}, {ROOT_FRAG})
    evidence.dentries[location] = {decoding.Dentry("journal 0", location, 2, HEAD_SNAP_ID, 5, FILE)}
    evidence.fragment_mtimes, evidence.superseded_links = {DIRECTORY: {0: 10}}, set()
    evidence.find_superseded_journal_links(None, original)
    view = make_views({"/": DIRECTORY, "/link": FILE})[HEAD]
    checker = LossChecker({}, {}, original, evidence, set(), 0)
    assert checker.is_linked(Difference(UNEXPECTED_NAME, view, "/link")) == may_return

"""The feature workload's corrections and its rule for later use can fail. These tests need no cluster."""

import collections
import dataclasses
import stat
import time

import pytest

from harness import stock_defects
from harness.crashed_cluster import CrashedCluster
from harness.decoding import Dentry, InodeCopy
from harness.differences import UNEXPECTED_NAME, Difference
from harness.evidence import Evidence, select_uncommitted_copies
from harness.later_use import LaterResult, judge_later_use
from harness.losses import LossChecker
from harness.views import HEAD, HEAD_SNAP_ID, ROOT_INODE, View, ViewEntry, mask_new_values

LINKED_INODE, STRAY_DIRECTORY = 0x10000000000, 0x600
START_TIME = time.time_ns() - 10**9
RECORDED_TIME = START_TIME - 10**9
YEAR_2100 = 4_102_444_800 * 10**9


def make_views(root_time, **values):
    entry = ViewEntry(ROOT_INODE, stat.S_IFDIR, 0o755, 0, 0, 0, 0, b"0", {}, *[root_time] * 3, *[None] * 4)
    return {HEAD: View("/", HEAD_SNAP_ID, {"/": dataclasses.replace(entry, **values)})}


def make_evidence(primary_parent):
    """The root has a hard link to an inode whose primary dentry is in `primary_parent`."""
    evidence = Evidence.__new__(Evidence)
    root = InodeCopy(ROOT_INODE, HEAD_SNAP_ID, *[0] * 6, RECORDED_TIME, RECORDED_TIME, *[0] * 5)
    evidence.copies = collections.defaultdict(set, {ROOT_INODE: {root}})
    evidence.fragment_mtimes = collections.defaultdict(dict)
    evidence.versions = {LINKED_INODE: {(primary_parent, "primary"): 1}}
    evidence.occupants = {(ROOT_INODE, "link"): {LINKED_INODE}}
    evidence.linked_inodes = {LINKED_INODE}
    return evidence


@pytest.mark.parametrize(
    "replayed_time, recovered_time, primary_parent, is_accepted",
    [
        (RECORDED_TIME, START_TIME + 1, STRAY_DIRECTORY, True),
        (START_TIME, RECORDED_TIME, STRAY_DIRECTORY, True),
        (RECORDED_TIME, YEAR_2100, STRAY_DIRECTORY, False),
        (START_TIME, YEAR_2100, STRAY_DIRECTORY, False),
        (START_TIME, RECORDED_TIME + 1, STRAY_DIRECTORY, False),
        (RECORDED_TIME, START_TIME + 1, ROOT_INODE, False),
    ],
    ids=["moved", "not moved", "2100", "2100 and moved by replay", "unrecorded", "no stray"],
)
def test_reintegration_time(replayed_time, recovered_time, primary_parent, is_accepted):
    views, evidence = make_views(replayed_time), make_evidence(primary_parent)
    stock_defects.correct_reintegration_times(views, make_views(recovered_time), evidence, START_TIME)
    assert views[HEAD].tree["/"].mtime == (recovered_time if is_accepted else replayed_time)


@pytest.mark.parametrize(
    "fnode_time, request_time, is_committed, is_accepted",
    [
        (START_TIME, START_TIME, True, True),
        (START_TIME, START_TIME, False, False),
        (START_TIME, RECORDED_TIME, True, False),
        (RECORDED_TIME, START_TIME, True, False),
    ],
    ids=["committed", "rolled back", "no request", "no fnode"],
)
def test_directory_time_of_a_committed_request(fnode_time, request_time, is_committed, is_accepted):
    """The recovered root has START_TIME."""
    views, evidence = make_views(RECORDED_TIME), make_evidence(ROOT_INODE)
    copy = InodeCopy(LINKED_INODE, HEAD_SNAP_ID, *[0] * 6, request_time, *[0] * 6)
    evidence.copies[LINKED_INODE] = {copy}
    evidence.uncommitted_copies = set() if is_committed else {copy}
    evidence.fragment_mtimes[ROOT_INODE] = {0: fnode_time}
    evidence.dentries = {}
    stock_defects.correct_directory_times(views, make_views(START_TIME), evidence)
    assert views[HEAD].tree["/"].mtime == (START_TIME if is_accepted else RECORDED_TIME)


@pytest.mark.parametrize(
    "backtrace_time, data_time, recovered_time, is_accepted",
    [
        (START_TIME, RECORDED_TIME - 1, RECORDED_TIME, True),
        (START_TIME, RECORDED_TIME + 5000, RECORDED_TIME + 5999, True),
        (START_TIME, RECORDED_TIME + 5000, RECORDED_TIME, False),
        (START_TIME, RECORDED_TIME - 1, RECORDED_TIME + 1, False),
        (START_TIME - 5000, RECORDED_TIME - 1, RECORDED_TIME, False),
    ],
    ids=["recorded", "later write", "later write ignored", "unrecorded", "replay has another time"],
)
def test_mtime_of_an_empty_first_object(backtrace_time, data_time, recovered_time, is_accepted):
    views, evidence = make_views(START_TIME), make_evidence(ROOT_INODE)
    mtimes = {ROOT_INODE: (backtrace_time, data_time)}
    stock_defects.correct_backtrace_mtimes(views, make_views(recovered_time), evidence, mtimes)
    entry = views[HEAD].tree["/"]
    assert entry.mtime == entry.ctime == (recovered_time if is_accepted else START_TIME)


@pytest.mark.parametrize(
    "index, recovered_time, reported_inodes, is_accepted",
    [
        (0, RECORDED_TIME, {ROOT_INODE}, True),
        (0, RECORDED_TIME, set(), False),
        (1, RECORDED_TIME, {ROOT_INODE}, False),
        (0, RECORDED_TIME + 5000, {ROOT_INODE}, False),
    ],
    ids=["reported", "unreported", "later write ignored", "unrecorded"],
)
def test_mtime_of_an_open_file(index, recovered_time, reported_inodes, is_accepted):
    open_files = {ROOT_INODE: {index: (1, START_TIME, False)}}
    views = stock_defects.exclude_probed_mtimes(
        make_views(START_TIME),
        make_views(recovered_time),
        make_evidence(ROOT_INODE),
        open_files,
        reported_inodes,
    )
    assert views[HEAD].tree["/"].mtime == (recovered_time if is_accepted else START_TIME)


@pytest.mark.parametrize(
    "index, ctime, time_warp_seq, is_accepted",
    [(0, RECORDED_TIME, 1, False), (1, START_TIME + 1, 0, False), (1, START_TIME + 1, 1, True)],
    ids=["object 0", "before the ctime", "before the times were set"],
)
def test_ignored_write_of_a_client(index, ctime, time_warp_seq, is_accepted):
    copy = make_evidence(ROOT_INODE).get_copy(ROOT_INODE, HEAD_SNAP_ID)
    copy = dataclasses.replace(copy, ctime=ctime, time_warp_seq=time_warp_seq)
    mtimes = stock_defects.list_unprobed_mtimes(copy, {index: (1, START_TIME, True)}, is_reported=True)
    assert (RECORDED_TIME in mtimes) == is_accepted


@pytest.mark.parametrize(
    "mtime, expected", [(START_TIME, "new"), (YEAR_2100, YEAR_2100)], ids=["now", "2100"]
)
def test_later_use_masks_no_future_time(mtime, expected):
    masked_views = mask_new_values(make_views(mtime), make_views(RECORDED_TIME), START_TIME)
    assert masked_views[HEAD].tree["/"].mtime == expected


@pytest.mark.parametrize(
    "dirty_flags, expected_ctime",
    [([], RECORDED_TIME), ([False], RECORDED_TIME), ([True], START_TIME)],
    ids=["only prepared", "clean context", "committed earlier"],
)
def test_ctime_of_a_prepared_rename(dirty_flags, expected_ctime):
    """A prepared rename has the ctime START_TIME, and so has one other record for each of `dirty_flags`."""
    views, evidence = make_views(RECORDED_TIME, file_type=stat.S_IFREG, ctime=START_TIME), make_evidence(0)
    (older,) = evidence.copies[ROOT_INODE]
    newer = dataclasses.replace(older, version=1, ctime=START_TIME)
    evidence.copies[ROOT_INODE].add(newer)
    prepared = Dentry("journal 0", (STRAY_DIRECTORY, "stray"), 2, HEAD_SNAP_ID, 1, ROOT_INODE, (newer,))
    others = [dataclasses.replace(prepared, is_dirty=is_dirty) for is_dirty in dirty_flags]
    evidence.uncommitted_copies = select_uncommitted_copies([*others, prepared], [prepared])
    stock_defects.correct_rolled_back_ctimes(views, evidence)
    assert views[HEAD].tree["/"].ctime == expected_ctime


def test_snapshot_name_needs_its_directory_inode():
    views = make_views(0, snapshot_names=[]) | {"snap-1": make_views(0)[HEAD]}
    names = ["_snap-1_1", "_snap-1_2", "_snap-2_1"]
    stock_defects.correct_snapshot_names(views, make_views(0, snapshot_names=names))
    assert views[HEAD].tree["/"].snapshot_names == ["_snap-1_1"]


@pytest.mark.parametrize(
    "code, remnant, view_name, copy_last, is_accepted",
    [
        ("attributes-lost", "purge item", "snap-1", 2, True),
        ("attributes-lost", "backtrace", "snap-1", 2, True),
        ("attributes-lost", None, "snap-1", 2, False),
        ("attributes-lost", "purge item", HEAD, 2, False),
        ("attributes-lost", "purge item", "snap-1", HEAD_SNAP_ID, False),
        ("data-missing", "purge item", "snap-1", 2, False),
    ],
    ids=["queued", "leaked object", "no remnant", "in the head", "attributes survive", "other code"],
)
def test_loss_of_a_deleted_file_without_damage(code, remnant, view_name, copy_last, is_accepted):
    """The reference has the file in the view `view_name`."""
    crashed = CrashedCluster.__new__(CrashedCluster)
    crashed.uncorrected_views = make_views(0) | {view_name: make_views(0, inode=LINKED_INODE)[HEAD]}
    crashed.original = make_evidence(ROOT_INODE)
    crashed.original.copies[LINKED_INODE] = {InodeCopy(LINKED_INODE, copy_last, *[0] * 13)}
    crashed.original.queued_inodes = {LINKED_INODE} if remnant == "purge item" else set()
    crashed.original.backtrace_layouts = {LINKED_INODE: {"data": None} if remnant == "backtrace" else {}}
    finding = {"code": code, "inode": hex(LINKED_INODE), "path": "/lost+found/deleted/0/file"}
    assert crashed.is_lost_in_replay(finding) == is_accepted


@pytest.mark.parametrize(
    "renamed_link, surviving_versions, expected_kind",
    [
        (((ROOT_INODE, "link"), LINKED_INODE), [], "lost removal"),
        (((ROOT_INODE, "other"), LINKED_INODE), [], None),
        (((ROOT_INODE, "link"), LINKED_INODE + 1), [], None),
        (((ROOT_INODE, "link"), LINKED_INODE), [2], None),
    ],
    ids=["only the rename", "other name", "other inode", "the removal survives"],
)
def test_removed_hard_link_that_a_peer_has_renamed(renamed_link, surviving_versions, expected_kind):
    """The original evidence has the link at version 1, and its null dentry at version 2."""
    location, view = (ROOT_INODE, "link"), make_views(0)[HEAD]
    view.tree["/link"] = dataclasses.replace(view.tree["/"], inode=LINKED_INODE)
    inodes_by_version = {1: LINKED_INODE, 2: None}
    original, surviving = make_evidence(ROOT_INODE), make_evidence(ROOT_INODE)
    for evidence, versions in (original, inodes_by_version), (surviving, surviving_versions):
        evidence.named_inodes = evidence.existing_inodes = {LINKED_INODE}
        evidence.dentries = {
            location: {
                Dentry("journal 0", location, 2, HEAD_SNAP_ID, version, inodes_by_version[version])
                for version in versions
            }
        }
    surviving.renamed_links, surviving.journal_entry_counts = {renamed_link: START_TIME}, {}
    original.journal_entry_counts, surviving.superseded_links = {}, set()
    checker = LossChecker({}, {}, original, surviving, set(), START_TIME)
    assert checker.find_traceless_kind(Difference(UNEXPECTED_NAME, view, "/link")) == expected_kind


@pytest.mark.parametrize(
    "surviving_names, lost_name, dentry_source, is_damaged",
    [
        ({"1.01000000", "1.01800000"}, "1.00000000", "1.01000000", False),
        ({"1.01000000", "1.01800000"}, "1.00000000", "1.00000000", True),
        ({"1.00000000", "1.01000000"}, "1.01800000", "1.01000000", True),
        (set(), "1.00000000", "journal 0", True),
    ],
    ids=["only the backtrace", "first object with a dentry", "empty leaf", "not fragmented"],
)
def test_lost_dirfrag_object_is_visible_damage(surviving_names, lost_name, dentry_source, is_damaged):
    original, surviving = make_evidence(ROOT_INODE), make_evidence(ROOT_INODE)
    location = (ROOT_INODE, "link")
    original.dentries = {location: {Dentry(dentry_source, location, 2, HEAD_SNAP_ID, 0, LINKED_INODE)}}
    original.dirfrags = {ROOT_INODE: {*surviving_names, lost_name}}
    surviving.dirfrags, surviving.corrupt_directories = {ROOT_INODE: surviving_names}, set()
    checker = LossChecker({}, {}, original, surviving, set(), START_TIME)
    assert checker.is_visibly_damaged(ROOT_INODE) == is_damaged


RESULTS = {
    ".": LaterResult([], False),
    "a": LaterResult(["size of '/file' (10000000001): 1, expected 0"], True),
    "b": LaterResult(["size of '/file' (10000000001): 2, expected 0"], True),
    "x": LaterResult(["MdsCrashError in add_rank FAILED ceph_assert(first)\nlog"], True, is_complete=False),
    "y": LaterResult(["MdsCrashError in add_rank FAILED ceph_assert(second)\nlog"], True, is_complete=False),
}


@pytest.mark.parametrize(
    "recovered_runs, stock_runs, is_own",
    [
        (".", "a", False),
        ("aa", "aa", False),
        ("aaaaaa", "....aa", False),
        ("aaaaa.", "....a", False),
        ("aaaaaa", ".....a", True),
        ("a...", "...", False),
        ("aaaaaa", "......", True),
        ("a..aaa", "......", True),
        ("ababab", "......", True),
        ("aaaaaa", "bbbbbb", True),
        ("axxxxx", "......", True),
        ("xx", "xx", False),
        ("xxxxxx", "yyyyyy", True),
    ],
)
def test_attribution_of_a_problem_in_later_use(recovered_runs, stock_runs, is_own):
    """Each character is a key of RESULTS, and stands for one run."""
    recovered, stock = ((RESULTS[key] for key in runs) for runs in (recovered_runs, stock_runs))
    verdict = judge_later_use(lambda: next(recovered), lambda: next(stock))
    assert bool(verdict.list_problems(is_own=True)) == is_own
    assert [*recovered, *stock] == []


@pytest.mark.parametrize(
    "recovered_runs, stock_runs, expected_frequencies",
    [
        ("aaaaaa", "......", "[recovered 6/6, stock 0/6]"),
        ("aaaaaa", "xxxxxx", "[recovered 6/6, stock 0/0 and 6 ended by an error]"),
        ("aaxa.a", "x.x...", "[recovered 4/5 and 1 ended by an error, stock 0/4 and 2 ended by an error]"),
        ("xxxxxx", "yyy...", "[recovered 6/6, stock 0/6]"),
    ],
)
def test_frequency_counts_only_comparable_runs(recovered_runs, stock_runs, expected_frequencies):
    """Without a complete stock run the problem still counts, and its text shows that it has no control."""
    recovered, stock = ((RESULTS[key] for key in runs) for runs in (recovered_runs, stock_runs))
    (problem,) = judge_later_use(lambda: next(recovered), lambda: next(stock)).list_problems(is_own=True)
    assert problem.endswith(expected_frequencies)

"""The promises to the clients of a mount: P5, and the durability of acknowledged writes.

A directory's old view is what a mount listed before the first job, or its stored dentries if no path led to
it. Its repaired view is decoded from the objects of the reference round. Each check takes a Record and yields
a description of each violation.
"""

import collections
import dataclasses
import functools
import itertools
import math
import posixpath

from harness.tree import LOST_AND_FOUND, is_within
from promises.mount_client import WRITTEN_PREFIX
from promises.snapshot import get_object_inode


READ_OPERATIONS = ("list_directory", "look_up_name")
# The seconds after which nsrebuild gives up a RADOS operation, and the mount reports an error.
OPERATION_TIMEOUT = 30


@dataclasses.dataclass(frozen=True)
class Observation:
    """Between `start` and `end`, `directory` was seen to be "old", "repaired" or "mixed"."""

    directory: int
    view: str
    event: dict


class Views:
    def __init__(self, record):
        self.record = record
        self.damaged, self.repaired = record.get_snapshot("damaged"), record.get_snapshot("repaired")
        self._old_views = {
            call["directory"]: dict(record.blobs[call["blob"]])
            for call in record.select_events("call", round=0)
            if "blob" in call
        }
        for inode in self.damaged.directories.keys() - self.damaged.paths.keys():
            entries = self.damaged.directories[inode]
            self._old_views[inode] = {name: dentry.inode for name, dentry in entries.items()}
        # An fnode has a fixed length, so these have a dirfrag that is lost or whose header is truncated.
        self._damaged_directories = {
            get_object_inode(key)
            for key, stored in self.repaired.objects.items()
            if len(stored.header) != len(getattr(self.damaged.objects.get(key), "header", b""))
        }
        self._reopen_times = {
            index: record.get_first_command_time(index, "recover") for index in list_rounds(record)
        }
        self._kill_times = {
            fault["target"]: fault["end"]
            for fault in reversed(record.select_events("fault"))
            if fault["fault"] in ("kill", "replace")
        }
        # A writer renames these, so a listing of the repaired view may lack them.
        self._renamed_names = collections.defaultdict(set)
        for call in record.select_events("call", operation="rename_file"):
            if "old_name" in call and call.get("error") != "EROFS":
                self._renamed_names[call["round"], call["directory"]].add(call["old_name"])

    def get_old_view(self, directory):
        return self._old_views.get(directory)

    def get_repaired_view(self, directory):
        return {name: dentry.inode for name, dentry in self.repaired.directories.get(directory, {}).items()}

    def is_changed(self, directory):
        is_listed_differently = self._old_views.get(directory) != self.get_repaired_view(directory)
        return is_listed_differently or directory in self._damaged_directories

    def is_rebuilt_or_moved(self, directory):
        is_moved = not self.repaired.get_locations(directory) <= self.damaged.get_locations(directory)
        return is_moved or directory not in self.damaged.directories

    @functools.cached_property
    def move_ends(self):
        """Maps each directory of the repaired tree to those with which it exchanges an inode."""
        ends = collections.defaultdict(set)
        for inode in self.damaged.dentries_by_inode:
            locations = self.damaged.get_locations(inode) ^ self.repaired.get_locations(inode)
            parents = {parent for parent, _ in locations if parent in self.repaired.paths}
            for parent in parents:
                ends[parent] |= parents - {parent}
        return ends

    def list_removed_duplicates(self, parent):
        """Returns the directories that lose their dentry in `parent`, and keep another stored one."""
        return [
            dentry.inode
            for dentry in self.damaged.directories.get(parent, {}).values()
            if dentry.inode in self.repaired.directories
            and self.repaired.get_locations(dentry.inode)
            and self.repaired.get_locations(dentry.inode)
            <= self.damaged.get_locations(dentry.inode) - {dentry.location}
        ]

    def list_switched_directories(self, path):
        """Those whose view `publish --subtree path` may change: its own, ancestors, and ends of moves."""
        pending = [inode for other, inode in self.repaired.directory_paths.items() if is_within(other, path)]
        directories = set()
        for inode in pending:
            if inode not in directories:
                directories.add(inode)
                pending += [*self.repaired.list_ancestors(inode), *self.move_ends.get(inode, ())]
                pending += self.list_removed_duplicates(inode)
        return directories

    def is_interrupted(self, call):
        """Whether the call's mount was killed or may have lost its lease, or RADOS may have timed out."""
        if call.get("error") == "EIO" and call["operation"] not in READ_OPERATIONS:
            if call["end"] > self._reopen_times[call["round"]]:
                return True
        kill_time = self._kill_times.get(call["client"], math.inf)
        return call["end"] > kill_time or call["end"] - call["start"] > OPERATION_TIMEOUT

    def is_always_listable(self, path):
        """Whether both views of every directory on `path` lead to the same, readable directory."""
        inode = self.repaired.directory_paths.get(path)
        return inode is not None and all(
            ancestor in self._old_views
            and self.damaged.directory_paths.get(self.repaired.paths[ancestor]) == ancestor
            and len(self.damaged.get_locations(ancestor)) <= 1
            for ancestor in self.repaired.list_ancestors(inode)
        )

    def classify_read(self, call):
        """Returns None if the result fits both views."""
        old_view, repaired_view = self._old_views.get(call["directory"]), self.get_repaired_view(
            call["directory"]
        )
        if call["operation"] == "list_directory":
            result = dict(self.record.blobs[call["blob"]])
            names = result.keys() | repaired_view.keys() | (old_view or {}).keys()
        else:
            result, names = {call["name"]: call["inode"]}, {call["name"]}
        renamed_names = self._renamed_names[call["round"], call["directory"]]
        is_old = old_view is not None and all(result.get(name) == old_view.get(name) for name in names)
        is_repaired = all(
            result.get(name) == repaired_view.get(name) or (name in renamed_names and not result.get(name))
            for name in names
        )
        return {(True, True): None, (True, False): "old", (False, True): "repaired"}.get(
            (is_old, is_repaired), "mixed"
        )

    def list_observations(self, round_index):
        """An accepted write and a completed publication are observations too."""
        observations = []
        for call in self.record.select_events("call", round=round_index):
            if call["operation"] in READ_OPERATIONS and "error" not in call:
                if view := self.classify_read(call):
                    observations.append(Observation(call["directory"], view, call))
            elif call.get("error") == "EIO" and "directory" in call and not self.is_interrupted(call):
                # Only the old view can lack a dirfrag.
                view = "old" if self.is_changed(call["directory"]) else "mixed"
                observations.append(Observation(call["directory"], view, call))
            elif call.get("is_accepted"):
                directory, *ancestors = self.repaired.list_ancestors(call["directory"])
                fencing = [directory, *filter(self.is_rebuilt_or_moved, ancestors)]
                observations += [
                    Observation(inode, "repaired", call) for inode in fencing if self.is_changed(inode)
                ]
        for command in self.record.select_events("command", round=round_index, exit_code=0):
            arguments = command["arguments"]
            if arguments[0] in ("publish", "recover"):
                subtree = arguments[-1] if "--subtree" in arguments else "/"
                observations.append(Observation(self.repaired.directory_paths[subtree], "subtree", command))
        return observations


def list_rounds(record):
    return sorted({event["round"] for event in record.events} - {0})


def check_atomic_views(record):
    """P5: every listing and lookup gives a directory's old view or its repaired view."""
    views = Views(record)
    for round_index in list_rounds(record):
        for observation in views.list_observations(round_index):
            if observation.view == "mixed":
                yield f"neither view: {observation.event}"


def list_subtree_requests(views, round_index):
    """Returns the start, the path and the switched directories of each `publish --subtree`."""
    return [
        (command["end"], command["arguments"][-1], views.list_switched_directories(command["arguments"][-1]))
        for command in views.record.select_events("command_start", round=round_index)
        if "--subtree" in command["arguments"]
    ]


def check_publication_order(record):
    """P5: a directory is published once for all mounts, after those below it, and only on request.

    A write that is accepted counts as seeing the repaired view of its directory, and of each rebuilt or
    moved directory above it. Both ends of a move change their views together. So a subtree takes along the
    other ends of its moves and all ancestors, ahead of the other directories below those.
    """
    views = Views(record)
    for round_index in list_rounds(record):
        observations = views.list_observations(round_index)
        publish_time = record.get_first_command_time(round_index, "publish", "recover")
        undo_time = record.get_first_command_time(round_index, "undo", "--restart")
        publications = {}  # From (directory, view) to the first event that showed it published.
        for observation in sorted(observations, key=lambda observation: observation.event["end"]):
            if observation.view in ("repaired", "subtree"):
                publications.setdefault((observation.directory, observation.view), observation.event)
                if observation.event["end"] < publish_time:
                    yield f"repaired before `publish`: {observation.event}"
        requests = list_subtree_requests(views, round_index)
        for observation in observations:
            if observation.view != "old" or observation.event["end"] > undo_time:
                continue
            ancestors = views.repaired.list_ancestors(observation.directory)
            successors = [observation.directory, *views.move_ends.get(observation.directory, ())]
            path = views.repaired.paths[observation.directory]
            early_sets = [
                switched
                for start, subtree, switched in requests
                if start <= observation.event["end"] and not is_within(path, subtree)
            ]
            successors += [inode for inode in ancestors if not any(inode in early for early in early_sets)]
            for key in [
                *itertools.product(successors, ["repaired"]),
                *itertools.product(ancestors, ["subtree"]),
            ]:
                publication = publications.get(key)
                if publication and publication["end"] < observation.event["start"]:
                    yield f"the old view {observation.event} follows {publication}"
                    break


def check_fence_before_plan(record):
    """P5: no write is accepted before there is a plan."""
    for call in record.select_events("call", is_accepted=True):
        if call["end"] < record.get_first_command_time(call["round"], "plan", "recover"):
            yield f"accepted without a plan: {call}"


def check_availability(record):
    """Until a command closes it, a mount starts, serves intact paths, and writes to published subtrees."""
    views = Views(record)
    for round_index in list_rounds(record):
        commands = record.select_events("command_start", round=round_index)
        close_time = min(
            (event["end"] for event in commands if not {"plan", "--subtree"} & set(event["arguments"])),
            default=math.inf,
        )
        for event in record.select_events("refused_mount", round=round_index):
            if event["end"] < close_time:
                yield f"a mount does not start: {event}"
        undo_time = record.get_first_command_time(round_index, "undo", "--restart")
        subtrees = {
            event["arguments"][-1]: event["end"]
            for event in reversed(record.select_events("command", round=round_index, exit_code=0))
            if "--subtree" in event["arguments"]
        }
        for call in record.select_events("call", round=round_index):
            error = call.get("error")
            is_published = call["path"] in views.repaired.directory_paths and any(
                is_within(call["path"], path) and end < call["start"] <= call["end"] < undo_time
                for path, end in subtrees.items()
            )
            if not error or views.is_interrupted(call) or (error == "ENOENT" and "old_name" in call):
                continue
            if error in ("ESTALE", "EROFS") and call["end"] > close_time:
                continue
            is_damage = error == "EROFS" or (error == "EIO" and "directory" in call)
            if is_published or (views.is_always_listable(call["path"]) and not is_damage):
                yield f"failed without a cause: {call}"


def list_possible_names(record, round_index):
    """Maps each written (directory, name) to whether it must exist, must not exist (False), or may (None)."""
    outcomes = {}
    for call in record.select_events("call", round=round_index):
        if call["operation"] in READ_OPERATIONS or "name" not in call:
            continue
        if call.get("is_accepted"):
            outcomes[call["directory"], call["name"]] = call["operation"] != "unlink_file", call
        elif call["error"] not in ("EROFS", "ENOENT"):
            outcomes[call["directory"], call["name"]] = None, call
        elif call["operation"] != "unlink_file":
            outcomes[call["directory"], call["name"]] = False, call
    return outcomes


def merge_buckets(entries, paths, original):
    """Returns {location: inode} in which each bucket of lost+found is replaced by its reason's path.

    A successor job allocates other inodes for lost+found, and a bucket's name is its inode number.
    """
    reasons = {
        inode: "/".join(path.split("/")[:3])
        for inode, path in paths.items()
        if is_within(path, LOST_AND_FOUND) and inode not in original.paths and WRITTEN_PREFIX not in path
    }
    return {
        (reasons.get(parent, parent), name): inode
        for (parent, name), inode in entries.items()
        if inode not in reasons
    }


def check_served_tree(record):
    """P7: a stock MDS serves the reference tree, with every acknowledged write and no refused one."""
    repaired = record.get_snapshot("repaired")
    for event in record.select_events("served_tree"):
        prefix, tree = f"round {event['round']}", record.blobs[event["blob"]]
        for inode, count in collections.Counter(entry[0] for entry in tree.values()).items():
            if count > 1:
                yield f"{prefix}: inode {inode:x} has {count} names"
        served = {
            (tree[posixpath.dirname(path)][0], posixpath.basename(path)): entry
            for path, entry in tree.items()
            if path != "/"
        }
        expected = {dentry.location: dentry.inode for dentry in repaired.dentries}
        for location, (must_exist, call) in list_possible_names(record, event["round"]).items():
            entry = served.get(location)
            if must_exist is not None and must_exist != (entry is not None):
                yield f"{prefix}: {'missing' if must_exist else 'present'} after {call}"
            if entry and "old_name" in call:
                expected[location] = expected.pop((location[0], call["old_name"]), None)
            elif entry:
                expected[location] = call.get("inode", entry[0])
                if "error" not in call and bytes.fromhex(entry[2]) != call["name"].encode():
                    yield f"{prefix}: the content is {bytes.fromhex(entry[2])} after {call}"
        actual = {location: entry[0] for location, entry in served.items()}
        if record.select_events("replacement", round=event["round"]):
            original = record.get_snapshot("original")
            actual = merge_buckets(actual, {entry[0]: path for path, entry in tree.items()}, original)
            expected = merge_buckets(expected, repaired.paths, original)
        for (parent, name), inode in sorted(actual.items() ^ expected.items(), key=repr):
            is_served = actual.get((parent, name)) == inode
            yield f"{prefix}: {parent}/{name} ({inode}) is {'unexpected' if is_served else 'missing'}"

"""Notices that a test damages a journal or session map, after which reopening needs --ambiguous-clients."""

import re

SESSION_OBJECT_PATTERN = r"\b([234][0-9a-f]{2}\.[0-9a-f]{8}|mds\d+_sessionmap)\b"
DAMAGING_COMMAND_PATTERN = re.compile(
    "|".join(
        [
            r"nsrebuild-lab damage",
            r"cephfs-journal-tool .*(reset|splice|header set)",
            r"cephfs-table-tool .*reset session",
            rf"\brados .*(purge|import|{SESSION_OBJECT_PATTERN})",
            r"force-create-pg|mark_unfound_lost",
        ]
    )
)
WRITING_METHODS = ("write", "write_full", "append", "trunc", "remove_object", "operate_write_op")


def is_damaging_command(arguments):
    return bool(DAMAGING_COMMAND_PATTERN.search(" ".join(map(str, arguments))))


class ObservedPool:
    """A rados.Ioctx that calls `on_damage` when it writes to a journal or session map."""

    def __init__(self, pool, on_damage):
        self._pool = pool
        self._on_damage = on_damage

    def __getattr__(self, name):
        attribute = getattr(self._pool, name)

        def write_object(*arguments, **options):
            words = (word for word in arguments if isinstance(word, str))
            if any(re.fullmatch(SESSION_OBJECT_PATTERN, word) for word in words):
                self._on_damage()
            return attribute(*arguments, **options)

        return write_object if name in WRITING_METHODS else attribute

# librados' C++ interface, and untested releases

## The problem

One binary now loads whichever librados the site has. Ceph has broken the C++ ABI under the same soname: ceph/ceph#33373 moved
`ceph::buffer` to a new inline namespace, after #32831 had removed a member of `buffer::list`. Inline code of that class is compiled into our program.

## What we use

`nm -u` lists 86 symbols of `librados::` and 6 of `ceph::buffer`, all in `src/store`, and 6 C functions. Ceph 18.2.7 defines every one.
Between the headers of 16.2.15 and 18.2.7, no type that we use changes its layout. One signature changes, that of `sparse_read`, which we do not call.
So the interface changed between the two tested releases too, and only chance spared us.

## The C interface does not suffice

Compared with `librados.h` of 16.2.15 and 18.2.7:

| We use | For | In C |
|---|---|---|
| `omap_get_header`, `omap_set_header` | Every dirfrag's fnode | **None** |
| `list_snaps` | The clones of an object | **None** |
| `ObjectCursor::from_str`, `to_str` | Listing a range of hashes, and resuming it | **None.** `rados_object_list_slice` makes opaque cursors, which cannot be stored |
| `getxattr("")` in a compound read | `object_info_t`, for truncation sequences | **None.** The header mentions `rados_read_op_getxattr`, but declares only `getxattrs`. A separate call is not atomic with the read |
| `cache_try_flush` | Reading a whiteout | **None** |
| `get_inconsistent_objects` | Scrub results | Only the list of PGs |
| `stat2`, and `mtime2` on an asynchronous write | mtimes in nanoseconds | In 18, but not in 16 |
| Connections, commands, pools, data, xattrs, omap keys, assertions, class calls, watch and notify | | Yes |

Without the omap header, nothing can be repaired. An object class could supply the missing calls, but needs an OSD restart.

## Options

| Option | Verdict |
|---|---|
| Move the calls that have a C form | The six rows above still need `buffer::list` and the operation classes, so the risk stays. Mixing both on one operation depends on the C handles' private layout. Not done |
| One plugin per Ceph release | Needs each release's headers at build time; only those of 16 and 18 were available |
| Accept every release, as before | A changed layout could write wrong bytes into a filesystem that is already damaged |
| Refuse untested releases, without an override | Locks out every current site, though its library may well work |
| Refuse, with an override | **Chosen** |

The override is an environment variable, so that an image or `/etc/default/nsrebuild` sets it for all commands and agents.
17 was not run. It is accepted because the releases on both sides of it have the same layouts and functions.

## Missing functions

A changed signature is a new symbol name. With lazy binding, the process would end at the first call, possibly during publication. With `-z now`,
the dynamic linker would end it before `main`, with no advice, and even `--help` would fail. So binding stays lazy, and before connecting, the
program looks up each Ceph function in its own PLT relocations. The override does not skip that check. Its test renames one import in a copy of the program.

Two cases remain. Three imported data symbols are bound at load time, so a new inline namespace gives the dynamic linker's own message.
A changed layout under unchanged names is not detected, which is why the release is checked at all.

## To accept a release

Run `tests/e2e/test_portable_program.py` on it with Debian 12's packages, compare its three C++ headers with those of 16, and raise
`kNewestTestedMajorRelease`. The headers of 19 and later were not available, so nothing is known about them.

# `undo` deleted data that the operator had restored

**Found by** a tester, a model. The job had created an empty object 0 for a file that lost it, and the operator wrote the
bytes back with `rados put`. `undo` and `--restart` then removed the object, with exit code 0.

**Cause.** An object matched the plan if the values that the change lists did. For a created object those were only xattrs.

**Fix.** A created object that has data, an xattr or an omap key that the plan lacks is a conflict. `undo` refuses before
its first write, and a rollback keeps the object. The first fix missed a dirfrag that was too large for a single write, because no
part of its change knows the keys of the others. Its parts are now compared and removed together.

**Cost.** Undo lists the keys of each created dirfrag. It holds all parts of a large one in memory, as the planner does.

**Tests.** `CreatedObjectTest`, `test_undo_created_object.py`.

"""Random damage to a stopped filesystem. Each function prints what it does."""

import contextlib

import rados

from harness import damage, objects


def damage_journal(cluster, generator, rank):
    """Returns whether entries of the journal remain."""
    fault = generator.choice(["none", "none", "header", "tail", "entries", "overwritten", "deleted"])
    header, *entry_objects = damage.list_journal_objects(cluster, rank)
    pool = cluster.open_pool(cluster.metadata_pool)
    print(f"journal of rank {rank}: {fault}")
    if fault == "tail":
        name = [name for name in entry_objects if pool.stat(name)[0] > 0][-1]
        pool.trunc(name, int(pool.stat(name)[0] * generator.uniform(0.7, 1)))
    elif fault == "header":
        damage.overwrite_object(cluster, header)
    elif fault in ("entries", "overwritten"):
        damage.overwrite_journal(cluster, rank, include_header=fault == "overwritten")
    elif fault == "deleted":
        damage.delete_journal(cluster, rank)
    return fault in ("none", "header", "tail")


def damage_dirfrags(cluster, generator):
    probability = generator.choice([0.05, 0.2, 0.5, 1])
    faults = []
    for name in objects.list_dirfrags(cluster):
        if generator.random() >= probability:
            continue
        keys = sorted(objects.read_omap(cluster.open_pool(cluster.metadata_pool), name))
        if keys and generator.random() < 0.3:
            key, value = generator.choice(keys), generator.choice([None, b"corrupt"])
            damage.set_omap_value(cluster, name, key, value)
            faults.append(f"{name}[{key}]={value}")
        else:
            damage.delete_objects(cluster, [name])
            faults += [name] * bool(keys)
    print(f"each dirfrag is damaged with probability {probability}; those with keys:", *faults)


def delete_data_objects(cluster, generator):
    probability = generator.choice([0, 0, 0.05, 0.25])
    print(f"each data object is deleted with probability {probability}")
    for pool_name in cluster.list_data_pools():
        entries = cluster.open_pool(pool_name, rados.LIBRADOS_ALL_NSPACES).list_objects()
        for namespace, name in sorted((entry.nspace, entry.key) for entry in entries):
            if generator.random() < probability:
                # The listing includes objects that only snapshots have.
                with contextlib.suppress(rados.ObjectNotFound):
                    cluster.open_pool(pool_name, namespace).remove_object(name)

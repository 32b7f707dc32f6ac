"""Divides a window's shards into groups that each send one report.

A report's size follows its resolution more than its rows, so fewer reports afford a finer model. The replicas of a
group share a host, so no row crosses the network.
"""

import heapq
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import islice

from draftmark.controller.model_messages import MAX_SPREAD_HOST_COUNT
from draftmark.coordinator.topology import Topology
from draftmark.node.report_messages import ReportSource

Group = tuple[ReportSource, ...]  # The first source's node trains.
Candidates = Sequence[Sequence[ReportSource]]  # The replicas of each shard, the preferred one first.

_MIN_GROUP_ROW_COUNT = 2_500_000
_MAX_ROW_BYTES = 64  # A wider row takes longer to fit, and its raw bytes afford more reports.
_MIN_SPREAD_HOST_ROW_COUNT = 50_000_000  # With fewer rows on a host, its report is over 1% of their raw bytes.


def group_sources(
    candidates: Candidates,
    hosts: Mapping[str, str],
    row_count: int,
    row_bytes: int,
    slot_count: int,
    controller_id: str,
) -> list[Group]:
    """Return at most `slot_count` groups for each host; fewer if that gives each more of the `row_count` rows."""
    shards_by_host: dict[str, list[int]] = defaultdict(list)
    for index, (preferred, *_) in enumerate(candidates):
        shards_by_host[hosts[preferred.node_id]].append(index)
    if len(shards_by_host) > max(MAX_SPREAD_HOST_COUNT, row_count / _MIN_SPREAD_HOST_ROW_COUNT):
        host_ids = {index: [hosts[each.node_id] for each in sources] for index, sources in enumerate(candidates)}
        shards_by_host, slot_count = cover_shards(host_ids), 1
    groups: list[Group] = []
    min_row_count = _MIN_GROUP_ROW_COUNT * min(row_bytes, _MAX_ROW_BYTES) // row_bytes
    for host_id, indices in shards_by_host.items():
        replicas = [[each for each in candidates[index] if hosts[each.node_id] == host_id] for index in indices]
        full_group_count = row_count * len(indices) // (len(candidates) * min_row_count)
        groups += _divide_shards(replicas, max(1, min(slot_count, len(indices), full_group_count)), controller_id)
    return groups


def _divide_shards(candidates: Candidates, group_count: int, controller_id: str) -> list[Group]:
    """Return groups of equal size. A training node reads its own replicas if it can, since sending rows costs CPU."""
    remaining, groups, task_counts = dict(enumerate(candidates)), [], Counter[str]()
    sizes = [len(candidates[first::group_count]) for first in range(group_count)]
    for size in sizes:
        own_sources: dict[str, dict[int, ReportSource]] = defaultdict(dict)
        for index, sources in remaining.items():
            for source in sources:
                if len(own_sources[source.node_id]) < size:
                    own_sources[source.node_id][index] = source
        # The controller's event loop paces the watermark.
        ranks = {key: (task_counts[key], key == controller_id, -len(own)) for key, own in own_sources.items()}
        task_counts[node_id := min(ranks, key=ranks.__getitem__)] += 1
        groups.append(own_sources[node_id].values())
        remaining = {index: sources for index, sources in remaining.items() if index not in own_sources[node_id]}
    others = (preferred for preferred, *_ in remaining.values())
    return [(*group, *islice(others, size - len(group))) for group, size in zip(groups, sizes, strict=True)]


def cover_shards(holder_ids: Mapping[int, Sequence[str]]) -> dict[str, list[int]]:
    """Assign each shard to one of its holders, by repeatedly choosing the holder of the most remaining shards."""
    remaining: dict[str, set[int]] = defaultdict(set)
    for shard_id, ids in holder_ids.items():
        for holder_id in ids:
            remaining[holder_id].add(shard_id)

    def rank_holder(holder_id: str) -> tuple[int, int, str]:
        """Among equals, prefer the holder that takes shards from the fewest other good choices."""
        other_ids = (other_id for shard_id in remaining[holder_id] for other_id in holder_ids[shard_id])
        return -len(remaining[holder_id]), sum(len(remaining[other_id]) ** 3 for other_id in other_ids), holder_id

    def list_neighbors(ids: Iterable[str]) -> set[str]:
        return {other_id for key in ids for shard_id in remaining[key] for other_id in holder_ids[shard_id]}

    cover, heap = {}, sorted(map(rank_holder, remaining))
    while heap:
        *_, holder_id = rank = heapq.heappop(heap)
        if remaining[holder_id] and rank == rank_holder(holder_id):
            cover[holder_id], changed_ids = sorted(remaining[holder_id]), list_neighbors([holder_id])
            for other_id in changed_ids:
                remaining[other_id].difference_update(cover[holder_id])
            for other_id in list_neighbors(changed_ids):
                heapq.heappush(heap, rank_holder(other_id))
    return cover


def list_primary_nodes(topology: Topology) -> set[str]:
    """Return the nodes that are the primary of a shard. Within seconds of its failure, a node is not among them."""
    return {epoch.primary for epoch in topology.epochs.values()}

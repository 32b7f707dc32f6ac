"""Divides a window's shards into groups that each train one piece.

A piece's size follows its resolution more than its rows, so fewer pieces afford a finer model. The replicas of a group
share a host, so no row crosses the network.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from draftmark.controller.model_messages import RowSource

Group = tuple[RowSource, ...]  # The first source's node trains.
Candidates = Sequence[Sequence[RowSource]]  # The replicas of each shard, the preferred one first.

_MIN_GROUP_ROW_COUNT = 2_500_000
_MIN_SPREAD_HOST_ROW_COUNT = 50_000_000  # With fewer rows on a host, its piece is over 1% of their raw bytes.
_MAX_SPREAD_HOST_COUNT = 64  # Up to this many hosts, spreading the work matters more than fewer pieces.


def group_sources(
    candidates: Candidates, hosts: Mapping[str, str], row_count: int, slot_count: int, controller_id: str
) -> list[Group]:
    """Return at most `slot_count` groups for each host; fewer if that gives each more of the `row_count` rows."""
    sources_by_host: dict[str, list[RowSource]] = defaultdict(list)
    for preferred, *_ in candidates:
        sources_by_host[hosts[preferred.node_id]].append(preferred)
    if len(sources_by_host) > max(_MAX_SPREAD_HOST_COUNT, row_count / _MIN_SPREAD_HOST_ROW_COUNT):
        sources_by_host, slot_count = _cover_with_few_hosts(candidates, hosts), 1
    groups: list[Group] = []
    for sources in sources_by_host.values():
        sources.sort(key=lambda source: source.node_id == controller_id)  # Its event loop paces the watermark.
        full_group_count = row_count * len(sources) // (len(candidates) * _MIN_GROUP_ROW_COUNT)
        group_count = max(1, min(slot_count, len(sources), full_group_count))
        groups += [tuple(sources[first::group_count]) for first in range(group_count)]
    return groups


def _cover_with_few_hosts(candidates: Candidates, hosts: Mapping[str, str]) -> dict[str, list[RowSource]]:
    """Repeatedly choose the host that has a replica of the most remaining shards."""
    remaining: dict[str, dict[int, RowSource]] = defaultdict(dict)
    for index, sources in enumerate(candidates):
        for source in sources:
            remaining[hosts[source.node_id]].setdefault(index, source)
    sources_by_host = {}
    while chosen := max(remaining.values(), key=len).copy():
        sources_by_host[hosts[next(iter(chosen.values())).node_id]] = list(chosen.values())
        for index in chosen:
            for source in candidates[index]:
                remaining[hosts[source.node_id]].pop(index, None)
    return sources_by_host

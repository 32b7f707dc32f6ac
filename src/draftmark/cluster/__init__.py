"""Starting, stopping and administering the processes of a cluster."""

import importlib
from typing import TYPE_CHECKING, Any

from draftmark.cluster.directory import ClusterFile, read_cluster_file

if TYPE_CHECKING:
    from draftmark.cluster.local import add_nodes, remove_node, restart_node, start_cluster, stop_cluster

__all__ = [
    "ClusterFile",
    "add_nodes",
    "read_cluster_file",
    "remove_node",
    "restart_node",
    "start_cluster",
    "stop_cluster",
]


def __getattr__(name: str) -> Any:
    # Client commands only read cluster.json, and should not pay for importing the servers.
    if name in __all__:
        return getattr(importlib.import_module("draftmark.cluster.local"), name)
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")

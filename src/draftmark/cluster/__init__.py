"""Starting, stopping and administering the processes of a cluster."""

from draftmark.cluster.directory import ClusterFile, read_cluster_file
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

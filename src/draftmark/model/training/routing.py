"""Finds the leaf of each row in a tree."""

from collections.abc import Sequence

import numpy as np

from draftmark.model.format.structure import Tree
from draftmark.model.simd.lanes import compile_inline, compile_kernel

_GROUP_SIZE, _BLOCK_SIZE = 8, 256
_NODE = np.dtype([("threshold", np.float32), ("feature", np.uint16), ("child", np.uint16)], align=True)


def route_rows(
    top_bins: np.ndarray, feature_columns: np.ndarray, feature_values: np.ndarray, trees: Sequence[Tree]
) -> np.ndarray:
    """Return the leaf node of [tree, row]."""
    nodes = np.zeros((len(trees), max(len(tree.children) for tree in trees)), _NODE)
    for own_nodes, tree in zip(nodes, trees, strict=True):
        is_leaf, count = tree.children == 0, len(tree.children)
        # A leaf is its own left child, so a step needs no branch.
        own_nodes["threshold"][:count] = np.where(is_leaf, np.inf, tree.thresholds)
        own_nodes["feature"][:count] = np.where(is_leaf, 0, tree.features)
        own_nodes["child"][:count] = np.where(is_leaf, np.arange(count), tree.children)
    used_features, nodes["feature"] = np.unique(nodes["feature"], return_inverse=True)
    leaves = np.empty((len(trees), len(top_bins)), np.uint16)
    _route_blocks(top_bins, feature_columns[used_features], feature_values[used_features], nodes, leaves)
    return leaves


@compile_kernel
def _route_blocks(
    top_bins: np.ndarray, feature_columns: np.ndarray, feature_values: np.ndarray, nodes: np.ndarray, leaves: np.ndarray
) -> None:
    values = np.zeros((_BLOCK_SIZE // _GROUP_SIZE, len(feature_columns) * _GROUP_SIZE), np.float32)
    block_leaves = np.empty((len(values), _GROUP_SIZE), np.uint16)
    for start in range(0, len(top_bins), _BLOCK_SIZE):
        bins = top_bins[start : start + _BLOCK_SIZE]
        for feature, column in enumerate(feature_columns):
            for row in range(len(bins)):
                index = np.uint64(feature * _GROUP_SIZE + (row & 7))
                values[np.uint64(row >> 3), index] = feature_values[feature, bins[row, column]]
        for tree in range(len(nodes)):
            _route_groups(nodes[tree], values, block_leaves)
            for row in range(len(bins)):
                leaves[tree, np.uint64(start + row)] = block_leaves.flat[row]


@compile_inline
def _find_child(nodes: np.ndarray, values: np.ndarray, offset: int, index: np.uint64) -> np.uint64:
    node = nodes[index]
    return np.uint64(node.child) + np.uint64(values[np.uint64(node.feature * _GROUP_SIZE + offset)] > node.threshold)


@compile_inline
def _route_groups(nodes: np.ndarray, all_values: np.ndarray, leaves: np.ndarray) -> None:
    """The eight rows of a group descend together in registers, so that their dependent loads overlap."""
    for group in range(len(all_values)):
        values, previous_sum = all_values[group], np.uint64(0)
        a = b = c = d = e = f = g = h = np.uint64(0)
        while True:
            a, b = _find_child(nodes, values, 0, a), _find_child(nodes, values, 1, b)
            c, d = _find_child(nodes, values, 2, c), _find_child(nodes, values, 3, d)
            e, f = _find_child(nodes, values, 4, e), _find_child(nodes, values, 5, f)
            g, h = _find_child(nodes, values, 6, g), _find_child(nodes, values, 7, h)
            index_sum = a + b + c + d + e + f + g + h  # A child has a larger index than its parent.
            if index_sum == previous_sum:
                break
            previous_sum = index_sum
        for offset, leaf in enumerate((a, b, c, d, e, f, g, h)):
            leaves[group, offset] = leaf

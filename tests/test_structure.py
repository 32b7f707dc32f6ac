"""Imports between packages point one way."""

import ast
import re
from collections import Counter
from pathlib import Path

import draftmark

ROOT = Path(draftmark.__file__).parent
LAYERS = [
    "catalog",
    "process",
    "concurrency",
    "arrays",
    "sql",
    "packing",
    "scan",
    "model",
    "rpc",
    "coordinator",
    "replication",
    "storage",
    "ingest",
    "client",
    "controller",
    "node",
    "gateway",
    "protocols",
    "backup",
    "cluster",
    "bench",
    "cli",
]
RANKS = {name: rank for rank, name in enumerate(LAYERS)}


def list_imported_packages(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.ImportFrom) and (node.module or "").startswith("draftmark."):
            yield node.module.split(".")[1]


def test_packages_import_only_lower_layers():
    violations = []
    for path in ROOT.rglob("*.py"):
        if path not in (ROOT / "__init__.py", ROOT / "__main__.py"):
            rank = RANKS[path.relative_to(ROOT).parts[0]] if path.parent != ROOT else -1
            violations += [(str(path), name) for name in list_imported_packages(path) if RANKS.get(name, -1) > rank]
    assert violations == []


def test_model_subpackages_import_only_lower_ones():
    subpackages = {path.parent.name for path in (ROOT / "model").glob("*/__init__.py")}
    edges = {
        (path.relative_to(ROOT / "model").parts[0].removesuffix(".py"), name)
        for path in (ROOT / "model").rglob("*.py")
        for name in re.findall(r"from draftmark\.model\.(\w+)", path.read_text())
        if name in subpackages and name != path.parent.name
    }
    layers = {"synopsis": 1, "coding": 2, "fitting": 3, "estimation": 4, "warmup": 5}
    shared_layer = 0
    assert [edge for edge in edges if layers.get(edge[0], shared_layer) <= layers[edge[1]]] == []
    assert ("estimation", "fitting") not in edges


def test_public_class_names_are_defined_once():
    sources = (path.read_text() for path in ROOT.rglob("*.py"))
    counts = Counter(name for source in sources for name in re.findall(r"^class ([A-Z]\w*)", source, re.MULTILINE))
    assert [name for name, count in counts.items() if count > 1] == []

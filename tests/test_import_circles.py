"""No module of the Python package, and no folder of src/machine, needs itself through others."""

import ast
import re
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

import pytest

import coppice

SOURCES = Path(__file__).resolve().parents[1] / "src"

Graph = dict[str, set[str]]

# The first of each pair names a class of the second, in annotations only. Nothing is imported when
# the program runs.
ANNOTATIONS = {
    ("coppice.errors", "coppice.values"),
    ("coppice.rl.episode_log", "coppice.rl.episode"),
    ("coppice.rl.judgement", "coppice.rl.task"),
    ("coppice.rl.trajectory_format", "coppice.rl.episode"),
    *(
        (f"coppice.{client}.{module}", f"coppice.{client}.cluster")
        for client in ("aio", "blocking")
        for module in ("best", "host_tools", "process", "wall_pace")
    ),
}


def imports_of(node: ast.AST, package: str, for_types: bool = False) -> Iterator[tuple[str, bool]]:
    """Each dotted name that is imported anywhere, and whether only a type checker imports it."""
    if isinstance(node, ast.Import):
        yield from ((alias.name, for_types) for alias in node.names)
    elif isinstance(node, ast.ImportFrom):
        above = package.rsplit(".", node.level - 1)[0] if node.level else None
        source = ".".join(filter(None, [above, node.module]))
        yield from ((f"{source}.{alias.name}", for_types) for alias in node.names)
    guards = isinstance(node, ast.If) and ast.unparse(node.test) == "TYPE_CHECKING"
    for child in ast.iter_child_nodes(node):
        yield from imports_of(child, package, for_types or guards)


def modules_below(folder: Path) -> Graph:
    paths = {
        ".".join(path.relative_to(folder.parent).with_suffix("").parts): path
        for path in folder.rglob("*.py")
    }
    graph: Graph = {name.removesuffix(".__init__"): set() for name in paths}
    for name, path in paths.items():
        importer, package = name.removesuffix(".__init__"), name.rpartition(".")[0]
        for imported, for_types in imports_of(ast.parse(path.read_text()), package):
            module = imported if imported in graph else imported.rpartition(".")[0]
            if module in graph and not (for_types and (importer, module) in ANNOTATIONS):
                graph[importer].add(module)
    return graph


def folders_below(top: str) -> Graph:
    """What each folder includes, leaving out its tests."""
    graph: Graph = {}
    for path in (SOURCES / top).rglob("*"):
        if path.suffix in (".h", ".cc") and not path.stem.endswith("_test"):
            folder = str(path.parent.relative_to(SOURCES))
            included = re.findall(r'^#include "(.*)/', path.read_text(), re.MULTILINE)
            graph.setdefault(folder, set()).update(set(included) - {folder})
    return graph


def find_circle(graph: Graph) -> list[str]:
    """Each member needs the next. Empty if there is none."""
    try:
        TopologicalSorter(graph).prepare()
    except CycleError as error:
        return error.args[1][::-1]
    return []


def test_the_packages_modules_form_no_circle():
    graph = modules_below(Path(coppice.__file__).parent)
    assert "coppice.blocking.machine" in graph["coppice.blocking.cluster"]
    assert find_circle(graph) == []


def test_the_machines_folders_form_no_circle():
    graph = folders_below("machine")
    assert "machine/x86/cpu" in graph["machine/x86/system"]
    assert find_circle(graph) == []


@pytest.mark.parametrize(
    "source",
    [
        "from .. import first",
        "import toy.first",
        "def late():\n    from ..first import thing",
        "if TYPE_CHECKING:\n    from toy.first import Thing",
    ],
)
def test_a_circle_is_found_however_it_is_written(tmp_path, source):
    (tmp_path / "toy/inner").mkdir(parents=True)
    (tmp_path / "toy/first.py").write_text("from .inner.second import other")
    (tmp_path / "toy/inner/second.py").write_text(source)
    assert set(find_circle(modules_below(tmp_path / "toy"))) == {"toy.first", "toy.inner.second"}

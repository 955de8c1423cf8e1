#!/usr/bin/env python3
"""Checks that includes point one way: down the layers. Usage: check_layers.py [ROOT]"""

import re
import sys
from pathlib import Path

# What each folder may include beside itself. "types" is include/orrery/*types.hpp, the vocabulary
# that every layer shares, and "interface" is the rest of include/orrery. "match" is src/core/match,
# which ranks run too.
_BOTTOM = {"types", "base", "wire"}
_CORE = _BOTTOM | {"match", "core"}
_BELOW_LAUNCH = _CORE | {"os", "ipc", "agent", "bootstrap", "interface", "rank"}
MAY_INCLUDE = {
    "types": set(),
    "interface": {"types"},
    "base": {"types"},
    "wire": {"types", "base"},
    "match": _BOTTOM,
    "core": _CORE,
    "os": _BOTTOM,
    "ipc": _BOTTOM,
    "net": _BOTTOM | {"os", "ipc"},
    "agent": _CORE | {"os", "ipc", "net"},
    "bootstrap": _CORE | {"os", "ipc", "agent"},
    "rank": _BOTTOM | {"match", "os", "ipc", "bootstrap", "interface"},
    "team": _BOTTOM | {"interface", "ipc", "rank"},
    "provider": _BOTTOM | {"os", "ipc", "bootstrap", "interface", "rank"},
    "mpi": _BOTTOM | {"interface"},
    "launch": _BELOW_LAUNCH,
    "cli": _BELOW_LAUNCH | {"launch"},
    "bench": {"types", "interface", "base"},
    "examples": {"types", "interface"},
}

# src/core/collective is a library of its own, which ranks run without the engine.
MAY_INCLUDE["collective"] = _BOTTOM
for _user in ("rank", "mpi", "cli"):
    MAY_INCLUDE[_user] = MAY_INCLUDE[_user] | {"collective"}

# So is src/core/laggards, by which a team or a launcher judges its machines.
MAY_INCLUDE["laggards"] = _BOTTOM
for _user in ("team", "launch", "cli"):
    MAY_INCLUDE[_user] = MAY_INCLUDE[_user] | {"laggards"}

# Pair rings and direct connections, src/core/bypass, run only in ranks. The engine has their brokers.
MAY_INCLUDE["bypass"] = _BOTTOM | {"match"}
MAY_INCLUDE["rank"] = MAY_INCLUDE["rank"] | {"bypass"}

# The core takes events and returns actions, so it has no use for these.
OUTSIDE_WORLD = re.compile(r"thread|pthread\.h|poll\.h|sys/(socket|epoll)\.h|netinet/.*")

# A network implements this header of the core, and knows nothing else of it.
NETWORK_INTERFACE = "core/network.hpp"

INCLUDE = re.compile(r'\s*#\s*include\s*["<]([^">]+)[">]')
SUFFIXES = {".c", ".h", ".cpp", ".hpp"}


def layer_of(name):
    """The layer of a file, given the name by which it is included."""
    if name.startswith(("core/bypass/", "core/collective/", "core/laggards/")):
        return name.split("/")[1]
    if name in ("orrery/types.hpp", "orrery/collective_types.hpp"):
        return "types"
    if name.startswith("core/match/"):
        return "match"
    if name == "net/if.h":
        return "system"
    folder = name.partition("/")[0]
    return "interface" if folder == "orrery" else folder


def objection(layer, included):
    """Why a file of the layer may not include that name, or None."""
    if ".." in included.split("/"):
        return "includes are written from the top of src/, include/ or the repository"
    if layer in ("bypass", "collective", "laggards", "match", "core") and OUTSIDE_WORLD.fullmatch(included):
        return "the core has no sockets or threads"
    if layer == "net" and included == NETWORK_INTERFACE:
        return None
    other = layer_of(included)
    if other in MAY_INCLUDE and other != layer and other not in MAY_INCLUDE[layer]:
        return f"{layer} may not include {other}"
    return None


def sources(root):
    """Yields each source file with its layer."""
    for folder, top in [("src", "src"), ("include", "include"), ("bench", "."), ("examples", ".")]:
        for path in sorted((root / folder).rglob("*")):
            if path.suffix in SUFFIXES:
                yield path, layer_of(path.relative_to(root / top).as_posix())


def violations(root):
    for path, layer in sources(root):
        name = path.relative_to(root)
        if layer not in MAY_INCLUDE:
            yield f"{name}: {layer} is not a known layer"
            continue
        for number, line in enumerate(path.read_text().splitlines(), 1):
            if (found := INCLUDE.match(line)) and (reason := objection(layer, found[1])):
                yield f"{name}:{number}: {found[1]}: {reason}"


def main():
    root = Path(sys.argv[1]) if len(sys.argv) > 1 else Path(__file__).resolve().parent.parent
    found = list(violations(root))
    for violation in found:
        print(violation, file=sys.stderr)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())

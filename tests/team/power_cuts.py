"""What a power cut may leave of a folder, given the calls that faulty_disk.cpp has recorded.

A file's bytes are safe once it has been synced, and a change of a name once its folder has been.
Any of the other changes may last or not, in any combination.
"""

import random
from pathlib import PurePath


class File:
    def __init__(self):
        self.bytes = b""
        self.synced = b""


class Folder:
    def __init__(self):
        self.entries = {}
        self.synced = {}
        self.changes = []

    def change(self, entries):
        """It lasts or is lost as a whole. An entry of None is removed."""
        self.changes.append(entries)
        self.entries = _changed(self.entries, entries)


def _changed(entries, change):
    return {name: node for name, node in (entries | change).items() if node is not None}


class Disk:
    def __init__(self, top):
        self.top = top
        self.root = Folder()

    def _find(self, path):
        node = self.root
        for part in PurePath(path).relative_to(self.top).parts:
            node = node.entries[part]
        return node

    def apply(self, call, path, *details):
        if call == "fsync":
            node = self._find(path)
            node.synced = node.bytes if isinstance(node, File) else node.entries
            node.changes = []
            return
        folder, name = self._find(PurePath(path).parent), PurePath(path).name
        if call == "pwrite":
            file, offset, data = folder.entries[name], int(details[0]), bytes.fromhex(details[1])
            end = offset + len(data)
            file.bytes = file.bytes[:offset].ljust(offset, b"\0") + data + file.bytes[end:]
        elif call == "rename":
            folder.change({name: None, PurePath(details[0]).name: folder.entries[name]})
        elif call in ("unlink", "rmdir"):
            folder.change({name: None})
        elif name not in folder.entries:
            folder.change({name: Folder() if call == "mkdir" else File()})

    def images(self):
        """Each is a tuple of paths with their bytes, or with None for a folder."""
        chance = random.Random(len(str(self._image(self.root, lambda _: True))))
        rules = [
            lambda _: True,  # As after a kill.
            lambda _: False,
            lambda change: change is not None,  # Names last, and bytes don't.
            lambda change: change is not None and None in change.values(),  # Only removals do.
            lambda _: chance.random() < 0.5,
        ]
        return {tuple(self._image(self.root, lasts)) for lasts in rules}

    def _image(self, folder, lasts, path=""):
        entries = folder.synced
        for change in filter(lasts, folder.changes):
            entries = _changed(entries, change)
        image = []
        for name, node in sorted(entries.items()):
            if isinstance(node, Folder):
                image += [(path + name, None), *self._image(node, lasts, f"{path}{name}/")]
            else:
                torn = node.synced.ljust(len(node.bytes), b"\0")
                image.append((path + name, node.bytes if lasts(None) else torn))
        return image

"""bind.py LIBRARY COPY: writes the x86-64 library as if it had been linked with -Bsymbolic.

Calls of its own functions go straight to those, and their entries in the table lose their names.
"""

import re
import struct
import subprocess
import sys
from pathlib import Path

library, copy = sys.argv[1:]
image = bytearray(Path(library).read_bytes())


def find(pattern, *command):
    return re.findall(pattern, subprocess.check_output([*command, library], text=True))


own = {name: int(address, 16) for address, name in find(r"(\w+) [TW] (\w+)", "nm", "-D")}
for place, name in find(r"(\w+):\te[89] .*<(\w+)@plt>", "objdump", "-d", "-j", ".text"):
    if name in own:
        end = int(place, 16) + 5
        struct.pack_into("<i", image, end - 4, own[name] - end)

entries = find(r"_JUMP_SLOT +\w+ (\w+)", "readelf", "-rW")
start = int(find(r"'.rela.plt' at offset (\w+)", "readelf", "-rW")[0], 16)
foreign = start + 24 * entries.index("free")
for index, name in enumerate(entries):
    if name in own:
        at = start + 24 * index
        image[at + 8:at + 16] = image[foreign + 8:foreign + 16]
Path(copy).write_bytes(image)

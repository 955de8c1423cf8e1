"""Looks in the libraries that a rank loads for calls that a guest in its process must not make.

Usage: check_calls.py RULE LIBRARY...
"""

import re
import subprocess
import sys
from collections import Counter, defaultdict

FUNCTION_OR_IMPORT = re.compile(r"^[0-9a-f]+ <(.*)>:$|^ [^<\n]*<(.*?)@.*>$", re.MULTILINE)


def imports_by_function(library):
    """How often each function mentions each symbol that the dynamic linker resolves."""
    code = subprocess.check_output(
        ["objdump", "-dC", "-j", ".text", "--no-show-raw-insn", library], text=True)
    found = defaultdict(Counter)
    current = None
    for function, imported in FUNCTION_OR_IMPORT.findall(code):
        if function:
            current = function
        else:
            found[current][imported.partition("(")[0]] += 1
    assert found, f"{library} seems to call nothing"
    return found


def no_exit_time_destructors(_function, imports):
    registered = imports["__cxa_atexit"] + imports["__cxa_thread_atexit"] + imports["atexit"]
    # Whoever includes <iostream> gets one of these, which only counts the streams' users.
    if registered > imports["std::ios_base::Init::~Init"]:
        return "has a global, static or thread-local with a destructor; see base/lasting.hpp"
    return None


def only_quiet_threads(function, imports):
    starts = imports["pthread_create"] + imports["std::thread::_M_start_thread"]
    if starts and not function.startswith("orrery::QuietThread::"):
        return "starts a thread by itself; see base/quiet_thread.hpp"
    return None


def main(rule, *libraries):
    objections = [f"{library}: {function} {objection}"
                  for library in libraries
                  for function, imports in imports_by_function(library).items()
                  if (objection := globals()[rule](function, imports))]
    return "\n".join(objections) or 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

"""Runs the injector, whose folder is the first argument, with a smaller and shorter `overload`."""

import os
import runpy
import sys

injector = sys.argv.pop(1)
sys.path.insert(0, injector)
import plans

options = ["--pace", os.environ["PACE"], *plans.LARGE_BLOCKS]
plan = plans.Plan("overload", [], plans.MACHINES, 2, options, least_seconds=15, confined_to=4)
plans.BY_NAME["overload"] = lambda _random: [plan]
runpy.run_path(injector, run_name="__main__")

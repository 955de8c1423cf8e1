"""Shares the host's cores among jobs, so that a run is short and no job starves another."""

import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

# A job that starts is busy touching its memory, so jobs that start at once make each other late.
STAGGER = 1


def run_all(runs, cores, carry_out):
    """Calls `carry_out(run, its cores)` for each of `runs`, and returns the results.

    A confined job gets the last cores to itself, while the ordinary jobs share the rest. If the
    host is too small for that, it waits for them. Jobs that want the whole host come last.
    """
    confined = [run for run in runs if run.plan.confined_to]
    alone = [run for run in runs if run.plan.alone]
    ordinary = [run for run in runs if not run.plan.alone and not run.plan.confined_to]
    reserved = max((run.plan.confined_to for run in confined), default=0)

    def run_confined():
        return [carry_out(run, cores[-run.plan.confined_to :]) for run in confined]

    if confined and len(cores) >= 2 * reserved:
        with ThreadPoolExecutor(1) as pool:
            beside = pool.submit(run_confined)
            results = _side_by_side(ordinary, cores[:-reserved], carry_out) + beside.result()
    else:
        results = _side_by_side(ordinary, cores, carry_out) + run_confined()
    return results + [carry_out(run, cores) for run in alone]


def _side_by_side(runs, cores, carry_out):
    """Starts the longest jobs first, each once the appetites of those that run leave room."""
    waiting = sorted(runs, key=lambda run: -run.seconds)
    running = {}
    results = []
    with ThreadPoolExecutor(max(1, len(runs))) as pool:
        while waiting or running:
            for run in list(waiting):
                if not running or sum(running.values()) + run.plan.appetite <= len(cores):
                    time.sleep(STAGGER * bool(running))
                    waiting.remove(run)
                    running[pool.submit(carry_out, run, cores)] = run.plan.appetite
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                del running[future]
                results.append(future.result())
    return results

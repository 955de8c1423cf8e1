"""Compiles the programs of this folder against a build."""
import glob
import hashlib
import os
import subprocess
import tempfile

HERE = os.path.dirname(os.path.abspath(__file__))


def compiled(name, options):
    """The path of the program, which is kept for as long as its sources and the headers stay the same."""
    command = f"g++ -std=c++20 -O2 -ftree-vectorize -fvect-cost-model=dynamic -march=native -pthread {HERE}/{name}.cpp"
    sources = [f"{HERE}/{name}.cpp", *sorted(glob.glob(f"{HERE}/*.hpp"))]
    if name in ("mpi", "rerun"):
        command += (
            " -DOMPI_SKIP_MPICXX $(mpicc.openmpi -showme:compile) $(mpicc.openmpi -showme:link)"
        )
    elif name not in ("canary", "thief"):
        command += f" -I{options.checkout}/include -L{options.build}/lib -lorrery -Wl,-rpath,{options.build}/lib"
        command += f" -g -fsanitize={options.sanitize}" * bool(options.sanitize)
        sources += sorted(glob.glob(f"{options.checkout}/include/orrery/*"))
    digest = hashlib.sha256(
        repr([command] + [open(path).read() for path in sources]).encode()
    ).hexdigest()
    path = f"{tempfile.gettempdir()}/promises-{name}-{digest[:16]}"
    if not os.path.exists(path):
        subprocess.run(
            f"{command} -o {path}.{os.getpid()} && mv {path}.{os.getpid()} {path}",
            shell=True,
            check=True,
        )
    return path

#!/bin/bash
# Bug: With no fault and no ORRERY_SECRET, alone or under mpirun, a process opens an endpoint, joins the job, and opens another. A send
#   between the two fails with peer_unreachable. So under mpirun with Orrery's components, a correct MPI program ends in MPI_Win_fence if one
#   rank had its first window before Job::join and another after.
# Promise: docs/api.md: Endpoint::open gives a further endpoint, and groups over any addresses (A3). docs/running.md: "A program may call
#   Job::join and MPI_Init in either order", and under mpirun endpoints have "mpirun's random key for the job". docs/contract.md 4: no loss
#   without a fault.
# Cause: place_rank starts an agent with a fresh random secret, and overwrites history().latest (src/bootstrap/placement.cpp:157). Later
#   endpoints go there (placement.cpp:166), while earlier ones stay at an agent with another secret, so the two agents refuse each other.
# Fix: Give all of a process's or job's agents one secret.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET
native order.cpp
mpicxx.openmpi -std=c++20 -w "$here/order_mpi.cpp" -I"$checkout/include" -L"$build/lib" -lorrery -Wl,-rpath,"$build/lib" -o "$work/order_mpi" ||
  cannot "order_mpi.cpp does not compile"
on 0 timeout 12 "$work/order" ${CONTROL:+control} 2>&1 | tee "$work/out"
grep -q "^send:" "$work/out" || cannot "the program did not finish"
export OMPI_MCA_opal_mca_base_component_path=$build/lib/orrery:SYSTEM_DEFAULT OMPI_MCA_pml=orrery OMPI_MCA_btl=self OMPI_MCA_osc=^sm,rdma,pt2pt,ucx
on 0 timeout 15 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 2 "$work/order_mpi" ${CONTROL:+control} < /dev/null 2>&1 |
  grep window | tee -a "$work/out"
good=$(grep -c success "$work/out")
((good == 2)) || broken "$((2 - good)) of 2 programs lost a live peer"
held "both programs' endpoints could talk"

orrery_tests(bench orrery_scenarios)

function(bench_test name)
  add_test(NAME Bench.${name} COMMAND ${ARGN})
  set_tests_properties(Bench.${name} PROPERTIES LABELS bench TIMEOUT 300)
endfunction()

bench_test(Compare /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/compare_test.py)

# Whole jobs, small. Each verifies its own bytes, and fails if it had any error.
set(small --steps 2 --scale 0.02 --compute-ms 5)
set(bench $<TARGET_FILE:orrery_command> bench)
bench_test(Larkspur ${bench} larkspur --ranks-per-machine 2 ${small})
bench_test(LarkspurAlone ${bench} larkspur --machines 1 --ranks-per-machine 1 ${small})
bench_test(LarkspurVaried ${bench} larkspur --machines 2 --ranks-per-machine 2 --allocator
           --fresh-buffers --hot-ranks --chains 1 --late-share 0.5 --threads 3 --backlog 5000
           --bind none ${small})
bench_test(Phases /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/phases_test.py
           $<TARGET_FILE:orrery_command>)
foreach(scenario latency burst read busy-read block strided matching tcp)
  bench_test(${scenario} ${bench} ${scenario} ${small})
endforeach()
bench_test(stencil ${bench} stencil --machines 2 --ranks-per-machine 4 --bind none ${small})
bench_test(collectives ${bench} collectives --machines 2 --ranks-per-machine 2 --bind none ${small})
bench_test(features ${bench} features --machines 2 --ranks-per-machine 1 --bind none ${small})
bench_test(FeaturesInC env BENCH_THROUGH_C=1 ${bench} features --machines 1 --ranks-per-machine 2
           --bind none ${small})
bench_test(rate ${bench} rate --ranks-per-machine 3 --threads 2 --one-context --bind none ${small})
# Deep enough for the agent and the ranks to look ahead.
bench_test(DeepMatching ${bench} matching --steps 2 --scale 0.1)
bench_test(DeepMatchingApart ${bench} matching --machines 2 --ranks-per-machine 1 --steps 2 --scale 0.1)
bench_test(deadline /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/deadline_test.py
           $<TARGET_FILE:orrery_command>)
bench_test(sweep ${bench} sweep --steps 1 --scale 0.002)
bench_test(Profiles /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/profiles_test.py
           $<TARGET_FILE:orrery_command>)
bench_test(recovery ${bench} recovery --machines 2 --ranks-per-machine 2 --bind none ${small})
bench_test(tail ${bench} tail --machines 2 --ranks-per-machine 2 --bind none ${small} --steps 22)
bench_test(idle ${bench} idle --steps 1)
bench_test(all-to-all ${bench} all-to-all --machines 9 --bind none)
set(sanitizers none)
if(ORRERY_SANITIZERS)
  set(sanitizers some)
endif()
foreach(scenario incast pinning)
  bench_test(${scenario} /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/budgets_test.py
             $<TARGET_FILE:orrery_command> ${sanitizers}
             Budgets.test_${scenario})
endforeach()

if(TARGET orrery-bench-openmpi)
  bench_test(LarkspurOnOpenMpi mpirun.openmpi --allow-run-as-root --oversubscribe -n 3
             --mca pml ob1 --mca btl self,vader --mca osc pt2pt
             $<TARGET_FILE:orrery-bench-openmpi> larkspur --testsome ${small})
  bench_test(PhasesOnOpenMpi mpirun.openmpi --allow-run-as-root --oversubscribe -n 2
             --mca pml ob1 --mca btl self,vader --mca osc pt2pt
             $<TARGET_FILE:orrery-bench-openmpi> larkspur --phases ${small})
  set(over_orrery $<TARGET_FILE:orrery_command> run --machines 2 --mpi-transport orrery)
  bench_test(LarkspurOnMpiOverOrrery ${over_orrery} --ranks-per-machine 2 --
             $<TARGET_FILE:orrery-bench-openmpi> larkspur ${small})
  bench_test(FeaturesOnMpiOverOrrery ${over_orrery} --ranks-per-machine 2 --
             $<TARGET_FILE:orrery-bench-openmpi> features ${small})
  bench_test(ThreadsOnMpiOverOrrery ${over_orrery} --bind none --
             $<TARGET_FILE:orrery-bench-openmpi> larkspur --threads 2 --backlog 500 ${small})
endif()
if(TARGET orrery-bench-mpich)
  bench_test(LarkspurOnMpich mpiexec.mpich -n 2 $<TARGET_FILE:orrery-bench-mpich> larkspur ${small})
  bench_test(PhasesOnMpich mpiexec.mpich -n 2 $<TARGET_FILE:orrery-bench-mpich> larkspur --phases
             ${small})
endif()

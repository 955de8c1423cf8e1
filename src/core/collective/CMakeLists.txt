orrery_layer(collective orrery_base absl::inlined_vector)
# This enables `#pragma omp simd`, and needs no OpenMP runtime.
target_compile_options(orrery_collective PRIVATE -fopenmp-simd)

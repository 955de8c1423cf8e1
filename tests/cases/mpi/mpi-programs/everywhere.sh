# For a case that runs one MPI program on both transports, within a machine and between machines.

# expect_right_everywhere RANKS COMMAND...: RANKS is even. The program prints "WRONG" for each wrong
# result, and "done" at its end. Each run has $patience seconds, or else 60. Freed memory is overwritten, so that a use of it shows.
expect_right_everywhere() {
  local ranks=$1 transport machines said; shift
  unset ORRERY_SECRET
  for transport in open-mpi orrery; do
    for machines in 1 2; do
      said=$(MALLOC_PERTURB_=165 GLIBC_TUNABLES=glibc.malloc.tcache_count=0 OMPI_MCA_mpi_yield_when_idle=1 \
        on 0 timeout -k 5 "${patience:-60}" "$orrery" run --mpi-transport $transport --machines $machines \
        --ranks-per-machine $((ranks / machines)) -- "$@" 2>&1 < /dev/null) && [[ $said == *done* && $said != *WRONG* ]] ||
        broken "${2:-} on $transport, with $machines machines: $(grep -m 3 WRONG <<< "$said" || tail -3 <<< "$said")"
    done
  done
}

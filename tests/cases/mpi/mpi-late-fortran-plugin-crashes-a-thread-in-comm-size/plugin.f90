subroutine work() bind(c)
  use mpi
  integer :: error
  call mpi_barrier(MPI_COMM_WORLD, error)
end

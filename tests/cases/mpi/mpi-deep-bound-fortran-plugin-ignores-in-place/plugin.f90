subroutine work() bind(c)
  use mpi
  integer :: total, error
  total = 21
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  if (error == MPI_SUCCESS) print '(i0)', total
  flush (6)
end subroutine

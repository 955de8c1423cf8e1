subroutine work(comm) bind(c)
  use mpi
  use iso_c_binding
  integer(c_int), value :: comm
  integer :: error, requests(1), index
  logical :: over
  call mpi_ibarrier(comm, requests(1), error)
  call mpi_test(requests(1), over, MPI_STATUS_IGNORE, error)
  call mpi_testall(1, requests, over, MPI_STATUSES_IGNORE, error)
  call mpi_waitany(1, requests, index, MPI_STATUS_IGNORE, error)
  call mpi_waitall(1, requests, MPI_STATUSES_IGNORE, error)
  call mpi_wait(requests(1), MPI_STATUS_IGNORE, error)
end

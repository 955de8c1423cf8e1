! Rank 0 has a receive from each of ranks 1 and 2. Rank 2 is dead, and rank 1 has not sent yet.
subroutine work() bind(c)
  use mpi
  integer :: values(2), requests(2), which, error, unused
  call MPI_Irecv(values(1), 1, MPI_INTEGER, 1, 0, MPI_COMM_WORLD, requests(1), unused)
  call MPI_Irecv(values(2), 1, MPI_INTEGER, 2, 0, MPI_COMM_WORLD, requests(2), unused)
  call MPI_Waitany(2, requests, which, MPI_STATUS_IGNORE, error)
  if (error /= MPI_SUCCESS) print '(a, i0)', 'failed: request ', which
  flush (6)
  call MPI_Cancel(requests(1), unused)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, unused)
end subroutine

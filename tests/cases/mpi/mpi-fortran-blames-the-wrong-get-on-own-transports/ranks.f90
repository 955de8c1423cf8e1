! Rank 0's second request is a get from a rank that has been killed. The first is a receive that waits.
program ranks
  use mpi
  implicit none
  integer :: rank, e, waited, window, requests(2), which, word(1), got(1), other(1)
  integer(MPI_ADDRESS_KIND) :: length = 4, place = 0
  call MPI_Init(e)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, e)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, e)
  call MPI_Win_create(word, length, 4, MPI_INFO_NULL, MPI_COMM_WORLD, window, e)
  call MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN, e)
  call MPI_Win_lock_all(MPI_MODE_NOCHECK, window, e)
  call sleep(1)
  if (rank == 1) call kill(getpid(), 9)
  call sleep(1)
  call MPI_Irecv(other, 1, MPI_INTEGER, 0, 0, MPI_COMM_WORLD, requests(1), e)
  call MPI_Rget(got, 1, MPI_INTEGER, 1, place, 1, MPI_INTEGER, window, requests(2), e)
  call MPI_Waitany(2, requests, which, MPI_STATUS_IGNORE, waited)
  print '(a,l1,a,i0,a,l1)', 'failed ', waited /= 0, ', index ', which, ', null ', requests(2) == MPI_REQUEST_NULL
  flush(6)
  call MPI_Abort(MPI_COMM_WORLD, 3, e)
end program

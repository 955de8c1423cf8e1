! Fortran's handles for requests, messages and types, which Open MPI keeps in tables of its own.
program mpi_fortran
  use mpi
  implicit none
  integer, parameter :: n = 50000
  integer :: rank, ranks, partner, round, i, error, total, strided, message
  integer :: requests(2), status(MPI_STATUS_SIZE)
  integer, asynchronous :: sent(n), received(2 * n)

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  partner = mod(rank + ranks / 2, ranks)
  call MPI_Type_vector(n, 1, 2, MPI_INTEGER, strided, error)
  call MPI_Type_commit(strided, error)
  call MPI_Ssend_init(sent, n, MPI_INTEGER, partner, 4, MPI_COMM_WORLD, requests(1), error)
  do round = 1, 20
    sent = [(i + round, i = 1, n)]
    received = -1
    call MPI_Start(requests(1), error)
    call MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, message, status, error)
    if (status(MPI_SOURCE) /= partner .or. status(MPI_TAG) /= 4) error stop 'wrong status'
    call MPI_Imrecv(received, 1, strided, message, requests(2), error)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
    if (any(received(1::2) /= sent) .or. any(received(2::2) /= -1)) error stop 'wrong data'
  end do
  call MPI_Request_free(requests(1), error)
  call MPI_Allreduce(1, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  if (total /= ranks) error stop 'wrong sum'
  call MPI_Finalize(error)
  print '(a)', 'done'
end program

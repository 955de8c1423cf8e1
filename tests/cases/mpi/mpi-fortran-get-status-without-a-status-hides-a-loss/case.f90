! usage: case ignore|status
! Rank 0 polls a receive from rank 1 for up to 8 s, and rank 1 is killed.
program poll
  use mpi
  implicit none
  integer :: rank, request, value, error, status(MPI_STATUS_SIZE)
  logical :: over = .false.
  double precision :: start
  character(8) :: way
  call get_command_argument(1, way)
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  if (rank == 1) then
    call MPI_Recv(value, 0, MPI_INTEGER, 0, 0, MPI_COMM_WORLD, status, error)
    call kill(getpid(), 9)
  end if
  call MPI_Irecv(value, 1, MPI_INTEGER, 1, 0, MPI_COMM_WORLD, request, error)
  call MPI_Send(rank, 0, MPI_INTEGER, 1, 0, MPI_COMM_WORLD, error)
  start = MPI_Wtime()
  do while (error == MPI_SUCCESS .and. .not. over .and. MPI_Wtime() < start + 8)
    if (way == 'ignore') call MPI_Request_get_status(request, over, MPI_STATUS_IGNORE, error)
    if (way == 'status') call MPI_Request_get_status(request, over, status, error)
  end do
  print '(a)', merge('silent', 'failed', error == MPI_SUCCESS)
  flush (6)
  call MPI_Wait(request, status, error)
  call MPI_Finalize(error)
end program

! usage: case waitany|waitall dies|sends
! Rank 0 has a receive from each of ranks 1 and 2. Rank 1 sends long after rank 2 has died or sent.
program blame
  use mpi
  implicit none
  integer :: rank, error, which, peer, requests(2), values(2), statuses(MPI_STATUS_SIZE, 2)
  character(16) :: wait, fault
  call get_command_argument(1, wait)
  call get_command_argument(2, fault)
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  if (rank == 2) then
    call sleep(1)
    if (fault == 'dies') call kill(getpid(), 9)
    call MPI_Send(rank, 1, MPI_INTEGER, 0, 0, MPI_COMM_WORLD, error)
  else if (rank == 1) then
    call sleep(7)
    call MPI_Send(rank, 1, MPI_INTEGER, 0, 0, MPI_COMM_WORLD, error)
  else
    do peer = 1, 2
      call MPI_Irecv(values(peer), 1, MPI_INTEGER, peer, 0, MPI_COMM_WORLD, requests(peer), error)
    end do
    statuses = 0
    if (wait == 'waitany') then
      call MPI_Waitany(2, requests, which, statuses(:, 1), error)
      print '(a, l1, a, i0, a, l1)', 'failed=', error /= MPI_SUCCESS, ' index=', which, ' freed=', requests(2) == MPI_REQUEST_NULL
    else
      call MPI_Waitall(2, requests, statuses, error)
      print '(a, l1, a, l1, a, l1)', 'failed=', error /= MPI_SUCCESS, ' status=', statuses(MPI_ERROR, 2) /= MPI_SUCCESS, &
        ' freed=', requests(2) == MPI_REQUEST_NULL
    end if
    flush (6)
  end if
  call MPI_Finalize(error)
end program

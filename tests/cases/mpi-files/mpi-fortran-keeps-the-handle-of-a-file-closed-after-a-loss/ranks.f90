! After a loss, rank 0 closes the shared file, opens a rescue file of its own, and closes whatever is
! left of the first. It does the same with a communicator that it disconnects.
program ranks
  use mpi
  implicit none
  character(256) :: folder, control
  integer :: rank, e, closing, shared, rescue, pair
  call get_command_argument(1, folder)
  call get_command_argument(2, control)
  call MPI_Init(e)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, e)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, e)
  call MPI_Comm_dup(MPI_COMM_WORLD, pair, e)
  call MPI_File_open(MPI_COMM_WORLD, trim(folder)//'/shared', MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, shared, e)
  call sleep(1)
  if (rank == 1 .and. control == '0') call kill(getpid(), 9)
  call MPI_File_close(shared, closing)
  call MPI_Comm_disconnect(pair, e)
  if (rank == 0) then
    print '(a,i0,a,l1,a,l1)', 'close gave ', closing, ', file null ', shared == MPI_FILE_NULL, ', communicator null ', pair == MPI_COMM_NULL
    call MPI_File_open(MPI_COMM_SELF, trim(folder)//'/rescue', MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, rescue, e)
    if (shared /= MPI_FILE_NULL) call MPI_File_close(shared, e)
    call MPI_File_write(rescue, [rank], 1, MPI_INTEGER, MPI_STATUS_IGNORE, e)
    print '(a,i0)', 'the write to the rescue file gave ', e
    flush(6)
    call MPI_File_close(rescue, e)
  end if
  call MPI_Finalize(e)
end program

! usage: case w|v
! Two ranks trade one number with each of their six neighbours in a periodic grid of 2 x 1 x 1.
program halo
  use mpi
  implicit none
  integer :: grid, error, index, counts(6) = 1, types(6) = MPI_INTEGER, sent(6) = 7, got(6) = 0
  integer :: places(6) = [(index, index = 0, 5)]
  integer(MPI_ADDRESS_KIND) :: offsets(6)
  character :: form
  call get_command_argument(1, form)
  call MPI_Init(error)
  call MPI_Cart_create(MPI_COMM_WORLD, 3, [2, 1, 1], [.true., .true., .true.], .false., grid, error)
  call MPI_Comm_set_errhandler(grid, MPI_ERRORS_RETURN, error)
  print '(a)', 'ready'
  flush (6)
  call MPI_Barrier(grid, error)
  offsets = 4 * places
  if (form == 'w') then
    call MPI_Neighbor_alltoallw(sent, counts, offsets, types, got, counts, offsets, types, grid, error)
  else
    call MPI_Neighbor_alltoallv(sent, counts, places, types(1), got, counts, places, types(1), grid, error)
  end if
  if (error /= MPI_SUCCESS) print '(a, i0)', 'error-', error
  if (error == MPI_SUCCESS) print '(a)', merge('right', 'wrong', all(got == 7))
  flush (6)
  call MPI_Finalize(error)
end program

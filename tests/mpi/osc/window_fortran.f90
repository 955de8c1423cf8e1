! window_fortran ROUNDS: many small gets, each under its own lock, and accumulates of Fortran's types.
program window_fortran
  use mpi
  implicit none
  integer, parameter :: wide = selected_real_kind(12)
  integer :: rank, size, next, window, error, round, rounds, wide_type
  integer(MPI_ADDRESS_KIND) :: at
  real(wide), asynchronous :: values(100), value, pair(2)
  character(16) :: argument

  call get_command_argument(1, argument)
  read (argument, *) rounds
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, size, error)
  next = mod(rank + 1, size)
  values = [(1000 * rank + round, round = 0, 99)]
  call MPI_Win_create(values, 800_MPI_ADDRESS_KIND, 8, MPI_INFO_NULL, MPI_COMM_WORLD, window, error)

  do round = 1, rounds
    at = mod(round, 100)
    call MPI_Win_lock(MPI_LOCK_SHARED, next, 0, window, error)
    call MPI_Get(value, 1, MPI_DOUBLE_PRECISION, next, at, 1, MPI_DOUBLE_PRECISION, window, error)
    call MPI_Win_unlock(next, window, error)
    if (value /= 1000 * next + at) call MPI_Abort(MPI_COMM_WORLD, 1, error)
  end do
  call MPI_Barrier(MPI_COMM_WORLD, error)

  ! This type's handle differs from rank to rank.
  if (rank == 0) call MPI_Type_contiguous(2, MPI_INTEGER, wide_type, error)
  call MPI_Type_create_f90_real(12, MPI_UNDEFINED, wide_type, error)
  value = 1
  pair = [5000 - rank, rank]
  call MPI_Win_fence(0, window, error)
  call MPI_Accumulate(value, 1, wide_type, 0, 0_MPI_ADDRESS_KIND, 1, wide_type, MPI_SUM, window, error)
  call MPI_Accumulate(pair, 1, MPI_2DOUBLE_PRECISION, 0, 2_MPI_ADDRESS_KIND, 1, &
                      MPI_2DOUBLE_PRECISION, MPI_MAXLOC, window, error)
  call MPI_Win_fence(0, window, error)
  if (rank == 0 .and. any(values(1:4) /= [size, 1, 5000, 0])) call MPI_Abort(MPI_COMM_WORLD, 2, error)
  call MPI_Win_free(window, error)
  call MPI_Finalize(error)
  print '(a)', 'done'
end program

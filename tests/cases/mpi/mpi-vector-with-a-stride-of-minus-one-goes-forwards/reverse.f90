! Reverses a string with a vector whose stride is -1, in a message and through a window, on two ranks.
program reverse
  use mpi
  implicit none
  character, parameter :: reversed(3) = ['c', 'b', 'a']
  character, volatile :: text(5) = ['a', 'b', 'c', 'd', 'e'], got(3)
  integer :: self, backwards, window, error

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, self, error)
  call MPI_Type_vector(3, 1, -1, MPI_CHARACTER, backwards, error)
  call MPI_Type_commit(backwards, error)
  call MPI_Sendrecv(text(3), 1, backwards, 1 - self, 0, got, 3, MPI_CHARACTER, 1 - self, 0, &
                    MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
  if (any(got /= reversed)) print *, 'WRONG: the message is ', got
  got = ' '
  call MPI_Win_create(text, 5_MPI_ADDRESS_KIND, 1, MPI_INFO_NULL, MPI_COMM_WORLD, window, error)
  call MPI_Win_fence(0, window, error)
  call MPI_Get(got, 3, MPI_CHARACTER, 1 - self, 2_MPI_ADDRESS_KIND, 1, backwards, window, error)
  call MPI_Win_fence(0, window, error)
  if (any(got /= reversed)) print *, 'WRONG: the window gave ', got
  call MPI_Win_free(window, error)
  print *, 'done'
  call MPI_Finalize(error)
end program

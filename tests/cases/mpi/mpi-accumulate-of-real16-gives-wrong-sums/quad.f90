! Each of two ranks adds 1.5 to a number that starts as 2: in quadruple precision, or with an
! argument in double. The other operators, and complex numbers, are checked on the side.
program quad
  use mpi
  implicit none
  real(16), volatile :: wide = 2
  real(8), volatile :: usual = 2
  real(16) :: wide_term = 1.5
  real(8) :: usual_term = 1.5
  integer :: rank, window, error
  integer(MPI_ADDRESS_KIND), parameter :: zero = 0
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  if (command_argument_count() == 0) then
    call MPI_Win_create(wide, zero + 16, 1, MPI_INFO_NULL, MPI_COMM_WORLD, window, error)
    call MPI_Win_fence(0, window, error)
    call MPI_Accumulate(wide_term, 1, MPI_REAL16, 0, zero, 1, MPI_REAL16, MPI_SUM, window, error)
  else
    call MPI_Win_create(usual, zero + 8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, window, error)
    call MPI_Win_fence(0, window, error)
    call MPI_Accumulate(usual_term, 1, MPI_REAL8, 0, zero, 1, MPI_REAL8, MPI_SUM, window, error)
  end if
  call MPI_Win_fence(0, window, error)
  if (rank == 0) print '(a, f0.2)', 'sum: ', wide + usual - 2
  call MPI_Win_free(window, error)
  if (command_argument_count() == 0) call check_others()
  call MPI_Finalize(error)
contains
  ! A long double would lose the small part.
  subroutine check_others()
    real(16), parameter :: small = 2.0_16**(-100)
    complex(16), volatile :: values(4) = (2, 3)
    complex(16) :: term = (1, -2)
    real(16) :: terms(4) = [3 + small, 2 - small, small, -1.5_16]
    call MPI_Win_create(values, zero + 128, 16, MPI_INFO_NULL, MPI_COMM_WORLD, window, error)
    call MPI_Win_fence(0, window, error)
    call MPI_Accumulate(term, 1, MPI_COMPLEX32, 0, zero, 1, MPI_COMPLEX32, MPI_SUM, window, error)
    call MPI_Accumulate(term, 1, MPI_COMPLEX32, 0, zero + 2, 1, MPI_COMPLEX32, MPI_PROD, window, error)
    call MPI_Accumulate(terms(1), 1, MPI_REAL16, 0, zero + 4, 1, MPI_REAL16, MPI_MAX, window, error)
    call MPI_Accumulate(terms(2), 1, MPI_REAL16, 0, zero + 5, 1, MPI_REAL16, MPI_MIN, window, error)
    call MPI_Accumulate(terms(3), 1, MPI_REAL16, 0, zero + 6, 1, MPI_REAL16, MPI_SUM, window, error)
    call MPI_Accumulate(terms(4), 1, MPI_REAL16, 0, zero + 7, 1, MPI_REAL16, MPI_PROD, window, error)
    call MPI_Win_fence(0, window, error)
    if (rank == 0) print '(a, i0)', 'wrong: ', count(values /= &
      [cmplx(4, -1, 16), cmplx(6, -17, 16), cmplx(terms(1), terms(2), 16), cmplx(2 + 2 * small, 6.75_16, 16)])
    call MPI_Win_free(window, error)
  end subroutine
end program

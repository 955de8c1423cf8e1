! Reduces the compiler's own quadruple precision and one-byte integers, on two ranks.
program kinds
  use mpi_f08
  implicit none
  real(16), parameter :: tiny_part = 2.0_16**(-100)
  integer :: self
  real(16) :: total
  complex(16) :: rotated
  integer(selected_int_kind(2)) :: least
  type(MPI_Datatype) :: small

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, self)
  total = merge(1.0_16, tiny_part, self == 0)
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_REAL16, MPI_SUM, MPI_COMM_WORLD)
  if (total /= 1 + tiny_part) print *, 'WRONG: the sum is', total
  rotated = cmplx(self + 1, 3, 16)
  call MPI_Allreduce(MPI_IN_PLACE, rotated, 1, MPI_COMPLEX32, MPI_PROD, MPI_COMM_WORLD)
  if (rotated /= cmplx(-7, 9, 16)) print *, 'WRONG: the product is', rotated
  call MPI_Type_create_f90_integer(2, small)
  least = int(merge(5, -5, self == 0), kind(least))
  call MPI_Allreduce(MPI_IN_PLACE, least, 1, small, MPI_MIN, MPI_COMM_WORLD)
  if (least /= -5) print *, 'WRONG: the minimum is', least
  print *, 'done'
  call MPI_Finalize()
end program

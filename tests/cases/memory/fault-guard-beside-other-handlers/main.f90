! Its runtime installs the handler that prints a backtrace.
program main
  interface
    subroutine post_and_crash() bind(c)
    end subroutine
  end interface
  call post_and_crash()
end program

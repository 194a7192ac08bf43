! A library for stray.py, which allocates an array before run().
module stray_library
  implicit none
  real(8), allocatable :: depths(:, :)
contains
  subroutine set_up() bind(c)
    allocate (depths(0:31, 40), source=0d0)
  end subroutine

  subroutine store() bind(c)
    depths(31, 40) = 1
  end subroutine
end module

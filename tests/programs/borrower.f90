! Kernels that call a function whose result is text of any length, which gfortran keeps in a static
! variable. It is built with --coverage, whose counters lie beside that.
module borrowed_length
  use bellows
  implicit none
  type(bellows_field) :: u
  type(bellows_phase) :: add
  interface
    subroutine usleep(microseconds) bind(c)
      use iso_c_binding, only: c_int
      integer(c_int), value :: microseconds
    end subroutine
  end interface
contains
  function stars(count) result(text)
    integer, intent(in) :: count
    character(:), allocatable :: text
    text = repeat('*', count)
  end function

  ! The length of the first text is needed again once this has returned.
  function later() result(text)
    character(:), allocatable :: text
    call usleep(300)
    text = '.'
  end function

  subroutine step(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: v(:, :)
    character(200) :: line
    call t%write(u, v)
    line = later()//stars(int(t%lo(1) + 3*t%lo(2)))//later()
    line = trim(line)//joined(stars(int(t%lo(1))), later())
    v(t%lo(1), t%lo(2)) = v(t%lo(1), t%lo(2)) + len_trim(line)
  end subroutine

  function joined(first, second) result(text)
    character(*), intent(in) :: first, second
    character(:), allocatable :: text
    text = repeat('+', len(first) + len(second))
  end function

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    call loop%run(add)
    iterate = loop%step() < 30
  end function
end module

program borrower
  use borrowed_length
  implicit none
  type(bellows_program) :: p
  p = bellows_program([32, 32])
  u = p%field('u', 0d0)
  add = p%phase('add', step, updates=[u])
  call p%run(iterate)
end program

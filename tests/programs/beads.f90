! beads.c, in Fortran. A bead holds its cell by C's index.
module rolling
  use bellows
  implicit none
  integer, parameter :: cells = 96, steps = 20
  type :: pair
    integer(8) :: cell, number
  end type
  type(bellows_field) :: trail, beads
  type(bellows_phase) :: roll
contains
  subroutine begin(t)
    type(bellows_tile), intent(in) :: t
    integer(8), pointer :: new(:, :)
    integer :: i, count
    count = t%hi(1) - t%lo(1) + 1
    call c_f_pointer(t%write_list(beads, count), new, [2, count])
    new = spread([(i - 1, i=t%lo(1), t%hi(1))], 1, 2)
  end subroutine

  subroutine move(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: out(:)
    integer(8), pointer :: old(:, :)
    integer :: n, to
    call t%write(trail, out)
    call c_f_pointer(t%read_list(beads), old, [2, t%list_size(beads)])
    do n = 1, t%list_size(beads)
      out(old(1, n)) = out(old(1, n)) + real(old(2, n), 8)
      to = int(old(1, n) + mod(old(2, n), 5_8)) - 2
      call t%send(beads, [to + 1], pair(modulo(to, cells), old(2, n)))
    end do
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    integer :: n
    do n = 1, steps
      call loop%run(roll)
    end do
    call loop%snapshot([trail, beads])
    iterate = .false.
  end function
end module

program main
  use rolling
  implicit none
  type(bellows_program) :: p
  p = bellows_program([cells], periodic=[.true.])
  trail = p%field('trail', 0d0, margin=bellows_halo(1))
  beads = p%list('beads', pair(0, 0))
  call p%start(begin)
  roll = p%phase('roll', move, writes=[beads])
  call p%sends(roll, beads, bellows_halo(2))
  call p%accumulates(roll, trail, bellows_halo(1))
  call p%run(iterate)
end program

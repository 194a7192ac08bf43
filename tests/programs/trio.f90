! trio.c, in Fortran.
module voices
  use bellows
  implicit none
  type(bellows_field) :: u, v
  type(bellows_reduction) :: total
  type(bellows_phase) :: measure, add
contains
  subroutine begin(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: out(:)
    integer :: i
    call t%write(u, out)
    out = [(real(t%member*(i - 1), 8), i=t%lo(1), t%hi(1))]
  end subroutine

  subroutine add_up(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: in(:)
    call t%read(u, in)
    call t%reduce(total, sum(in))
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    call loop%run(measure)
    call loop%record('second', loop%result(total, member=2))
    call loop%record('cell', loop%cell(u, [6], member=2))
    call loop%snapshot([u], member=2)
    call loop%record('all', loop%result(total))
    call loop%run(add)
    iterate = .false.
  end function
end module

program main
  use voices
  implicit none
  type(bellows_program) :: p
  p = bellows_program([32])
  call p%members(3)
  call p%coordinates(spacing=[0.5d0], origin=[-2d0], units='km')
  u = p%field('u', 0d0, units='K')
  v = p%field('v', 0d0, width=2, components=['in ', 'out'])
  total = p%sum()
  call p%per_member(total)
  call p%start(begin)
  measure = p%phase('measure', add_up, reads=[u], reduces=[total])
  add = p%sum_over_members(u)
  call p%run(iterate)
end program

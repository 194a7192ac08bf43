! As trespasser.cpp, for Fortran's statements. WHERE is main, kernel or loop.
module trespasser
  use bellows
  implicit none
  type(bellows_field) :: u
  type(bellows_phase) :: grow
  character(40) :: place, habit
  integer :: base = 0
contains
  integer function indulge() result(n)
    integer :: unit, status
    n = 0
    select case (habit)
    case ('log')
      open (10, file='log')
    case ('iostat')
      open (10, file='log', iostat=status)
    case ('write-only')
      open (10, file='deck', action='write')
    case ('both-ways')
      open (10, file='deck', action='readwrite', iostat=status)
    case ('replace')
      open (10, file='deck', status='replace')
    case ('old-log')
      open (10, file='deck')
      write (10, *, iostat=status) 1
    case ('append')
      open (newunit=unit, file='deck', position='append')
      write (unit, *) 1
    case ('endfile')
      open (10, file='deck')
      endfile (10)
    case ('unit')
      write (7, *) 1
    case ('delete')
      open (10, file='deck')
      close (10, status='delete')
    case ('command')
      call execute_command_line('rm deck')
    case ('deck')
      open (newunit=unit, file='deck')
      read (unit, *) n
      close (unit)
    case ('absent')
      open (newunit=unit, file='log', status='old', iostat=status)
      n = merge(1, 0, status /= 0)
    case ('scratch')
      open (newunit=unit, status='scratch')
      write (unit, *) 7
      rewind (unit)
      read (unit, *) n
      close (unit)
    case ('print')
      print '(a)', 'hello'
      n = 1
    end select
  end function

  subroutine add(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: a(:)
    call t%write(u, a)
    a(t%lo(1):t%hi(1)) = a(t%lo(1):t%hi(1)) + base
    if (place == 'kernel') a(t%lo(1):t%hi(1)) = a(t%lo(1):t%hi(1)) + indulge()
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    call loop%run(grow)
    iterate = loop%step() < 50
    if (place == 'loop') iterate = loop%step() < 50 + indulge()
  end function
end module

program main
  use trespasser
  implicit none
  type(bellows_program) :: p

  call get_command_argument(1, place)
  call get_command_argument(2, habit)
  if (place == 'main' .or. habit == 'deck') base = indulge()
  p = bellows_program([64])
  u = p%field('u', 0d0)
  grow = p%phase('grow', add, updates=[u])
  call p%run(iterate)
end program

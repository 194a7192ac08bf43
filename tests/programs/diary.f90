! Reads a file that every process of a job has open. Usage: diary WAY FILE. The ways are
!   skip:   the loop rewinds a series once, and then reads on;
!   told:   it asks for the position, and reads there;
!   reread: it reads the first line, and rewinds.
! From superstep 20 of 40, kernels look for "halt". A test stops the job there by making that file.
module diary
  use bellows
  implicit none
  type(bellows_field) :: u
  type(bellows_phase) :: grow
  character(4096) :: way, path
  integer, parameter :: log = 17
contains
  subroutine add(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: a(:)
    logical :: halts
    if (t%step >= 20) inquire (file='halt', exist=halts)
    call t%write(u, a)
    a(t%lo(1):t%hi(1)) = a(t%lo(1):t%hi(1)) + 1
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    character :: digit
    integer :: place
    call loop%run(grow)
    iterate = loop%step() < 40
    select case (way)
    case ('skip')
      if (loop%step() == 1) rewind (log)
      read (log, *) digit
    case ('told')
      inquire (log, pos=place)
      read (log, pos=place) digit
    case ('reread')
      read (log, *) digit
      rewind (log)
    end select
  end function
end module

program main
  use diary
  implicit none
  type(bellows_program) :: p
  call get_command_argument(1, way)
  call get_command_argument(2, path)
  open (log, file=path, access=merge('stream    ', 'sequential', way == 'told'))
  p = bellows_program([64])
  u = p%field('u', 0d0)
  call p%tiles(least=[32])
  grow = p%phase('grow', add, updates=[u])
  call p%run(iterate)
end program

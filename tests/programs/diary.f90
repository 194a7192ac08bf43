! Writes a file that every process of a job has open. Usage: diary WAY FILE. The ways are
!   plain, heading, write-only, replace, append: the main program opens a log so;
!   new:    it begins the log if there is none, and else adds to it;
!   late:   the loop opens it once;
!   direct, binary: records by number, and unformatted ones in sequence;
!   onward: the loop names a position once, and then writes on;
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
    logical :: is_open
    character :: digit
    integer :: place
    call loop%run(grow)
    iterate = loop%step() < 40
    inquire (log, opened=is_open)
    if (.not. is_open) open (log, file=path)
    select case (way)
    case ('direct')
      write (log, '(i3,a)', rec=int(loop%step())) 100 + loop%step(), new_line('a')
    case ('binary')
      write (log) loop%step()
    case ('onward')
      if (loop%step() == 1) write (log, pos=9)
      write (log) loop%step()
    case ('skip')
      if (loop%step() == 1) rewind (log)
      read (log, *) digit
    case ('told')
      inquire (log, pos=place)
      read (log, pos=place) digit
      return
    case ('reread')
      read (log, *) digit
      rewind (log)
    case default
      write (log, '(i0)') 100 + loop%step()
    end select
    if (way /= 'skip' .and. way /= 'reread') flush (log)
  end function
end module

program main
  use diary
  implicit none
  type(bellows_program) :: p
  logical :: is_there
  call get_command_argument(1, way)
  call get_command_argument(2, path)
  select case (way)
  case ('write-only')
    open (log, file=path, action='write')
  case ('replace')
    open (log, file=path, status='replace')
  case ('append')
    open (log, file=path, position='append')
  case ('new')
    inquire (file=path, exist=is_there)
    if (is_there) open (log, file=path, status='old', position='append')
    if (.not. is_there) open (log, file=path, status='new')
    if (.not. is_there) write (log, '(a)') 'top'
  case ('direct')
    open (log, file=path, access='direct', form='formatted', recl=4)
  case ('binary')
    open (log, file=path, form='unformatted')
  case ('told', 'onward')
    open (log, file=path, access='stream')
  case ('late')
  case default
    open (log, file=path)
  end select
  if (way == 'heading') write (log, '(a)') 'top'
  p = bellows_program([64])
  u = p%field('u', 0d0)
  call p%tiles(least=[32])
  grow = p%phase('grow', add, updates=[u])
  call p%run(iterate)
end program

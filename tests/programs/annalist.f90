! As annalist.cpp.
module annals
  use bellows
  use, intrinsic :: iso_c_binding
  implicit none
  type(bellows_field) :: u
  type(bellows_phase) :: grow
  integer :: iterations
  logical :: leaves_open
  interface
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface
contains
  subroutine write_numbers(path, first, count)
    character(*), intent(in) :: path
    integer, intent(in) :: first, count
    integer :: file, nth
    open (newunit=file, file=path, access='stream', status='new')
    write (file) (real(first + nth, 8), nth=0, count - 1)
    close (file)
  end subroutine

  character(40) function place_of(t)
    type(bellows_tile), intent(in) :: t
    write (place_of, '(i0, 2("-", i0))') t%step, t%lo(:2) - 1
  end function

  subroutine note_place(t)
    type(bellows_tile), intent(in) :: t
    character(40) :: place
    integer :: log
    place = place_of(t)
    open (newunit=log, file=t%append_file('tiles.log'))
    write (log, '(a)') trim(place)
    close (log)
  end subroutine

  subroutine add(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: cells(:, :)
    call usleep(1000)
    call t%write(u, cells)
    cells(t%lo(1), t%lo(2)) = cells(t%lo(1), t%lo(2)) + 1
    if (mod(int(t%step), 5) == 0) call note_place(t)
    if (mod(int(t%step), 40) == 0) &
      call write_numbers(t%replace_file('dump/'//trim(place_of(t))//'.bin'), int(t%step), 5000)
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    integer :: stage
    if (loop%iteration == 0) then
      open (10, file=loop%append_file('log.csv'))
      write (10, '(a)') 'step'
      close (10)
    end if
    open (10, file=loop%append_file('log.csv'))
    do stage = 1, 3
      call loop%run(grow)
      write (10, '(i0)') loop%step()
    end do
    if (.not. leaves_open) close (10)
    open (11, file=loop%replace_file('latest.txt'))
    write (11, '(i0)') loop%step()
    close (11)
    if (mod(loop%iteration, 10) == 0) &
      call write_numbers(loop%replace_file('restart.bin'), int(loop%step()), 10000)
    iterate = loop%iteration + 1 < iterations
  end function
end module

program annalist
  use annals
  implicit none
  type(bellows_program) :: p
  character(20) :: word
  call get_command_argument(1, word)
  read (word, *) iterations
  leaves_open = command_argument_count() > 1
  p = bellows_program([32, 32])
  u = p%field('u', 0d0)
  call p%start(note_place)
  grow = p%phase('grow', add, updates=[u])
  call p%run(iterate)
end program

! As latcher.cpp, with a module's variable or one of the main program.
module tripping
  implicit none
  logical :: latch = .false.
  real(8) :: amount = 1
  real(8), allocatable :: table(:)
  logical :: is_first = .true.
contains
  real(8) function from_table()
    !$omp critical (set_up)
    if (is_first) then
      allocate (table(100), source=3d0)
      is_first = .false.
    end if
    !$omp end critical (set_up)
    from_table = table(1)
  end function
end module

program main
  use bellows
  use tripping
  implicit none
  type(bellows_program) :: p
  type(bellows_field) :: u
  type(bellows_phase) :: add
  character(32) :: way, whose, text
  integer :: steps, read_at
  logical :: latch_of_main
  latch_of_main = .false.
  call get_command_argument(1, way)
  call get_command_argument(2, whose)
  call get_command_argument(3, text)
  read (text, *) steps
  read_at = merge(steps - 23, 0, steps > 100)
  p = bellows_program([32, 32])
  u = p%field('u', 0d0)
  add = p%phase('add', sweep, updates=[u])
  call p%stop_after(steps)
  call p%run(iterate)
contains
  logical function is_on()
    is_on = latch .or. latch_of_main
  end function

  subroutine switch_on()
    if (whose == 'static') latch = .true.
    if (whose == 'main') latch_of_main = .true.
  end subroutine

  subroutine sweep(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: cells(:, :)
    if (any(t%hi(:2) /= 32)) return
    call t%write(u, cells)
    if (way(:5) == 'alarm') then
      if (.not. is_on() .and. t%step == 20) call switch_on()
    else if (t%step == read_at) then
      if (is_on()) cells(32, 32) = amount
      if (way == 'loops-new-table') cells(32, 32) = from_table()
    end if
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    integer :: log
    call loop%run(add)
    iterate = .true.
    open (newunit=log, file='/dev/null', position='append', action='write')
    write (log, *) loop%step()
    close (log)
    if (index(way, 'table') > 0 .and. loop%step() == 20) iterate = from_table() > 0
    if (way(:5) == 'alarm') then
      if (loop%step() /= read_at .or. .not. is_on()) return
      if (way == 'alarm-exits') stop 1
      call loop%emit('it has blown up')
    else if (way /= 'loops-new-table' .and. .not. is_on() .and. loop%step() == 20) then
      call switch_on()
      if (way /= 'announced') return
      amount = 5
      print '(a, i0)', 'on at ', loop%step()
      write (0, *) 'on', amount
    end if
  end function
end program

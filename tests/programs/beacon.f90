! As relay.cpp, with the variables of a module and of a COMMON block.
module beaming
  use bellows
  implicit none
  type(bellows_field) :: u
  type(bellows_phase) :: add
  character(32) :: way
  integer :: used_at, log
  logical :: is_on = .false.
  real(8) :: amount = 1
  real(8), allocatable :: grown(:, :)
  real(8) :: tick
  logical :: is_open
  common /shared/ tick, is_open
contains
  subroutine build()
    !$omp critical (set_up)
    if (.not. allocated(grown)) allocate (grown(10, 10), source=3d0)
    !$omp end critical (set_up)
  end subroutine

  subroutine sweep(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: cells(:, :)
    logical :: sets, uses
    call t%write(u, cells)
    associate (clock => cells(t%lo(1), t%lo(2)), cell => cells(t%hi(1), t%hi(2)))
      clock = clock + tick
      sets = all(t%lo(:2) == 1) .and. nint(clock) == 20
      uses = all(t%hi(:2) == 32) .and. nint(clock) == used_at
      if (way == 'warns-once') then
        if (is_on) return
        if (sets) then
          is_on = .true.
          write (0, *) 'clipped', clock
        end if
      else if (sets) then
        if (way == 'flag' .and. .not. is_on) is_on = .true.
        if (way == 'address' .or. way == 'rare-table') call build()
      else if (uses) then
        if (way == 'rare-table') call build()
        select case (way)
        case ('flag', 'allocating')
          if (is_on) cell = 1
        case ('address')
          if (allocated(grown)) cell = 1
        case ('rare-table')
          cell = grown(2, 3)
        case ('amount')
          cell = amount
        case ('file', 'note')
          if (is_open) cell = 1
        end select
      end if
    end associate
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    call loop%run(add)
    iterate = .true.
    if (way == 'allocating' .or. way == 'amount') then
      if (is_on .or. loop%step() /= 20) return
      is_on = .true.
      amount = 5
      call build()
    else if (way == 'note' .and. .not. is_open .and. loop%step() == 20) then
      is_open = .true.
      open (newunit=log, file='note')
      write (log, *) 'on'
      close (log)
    else if (way == 'loops-log' .or. (way == 'file' .and. loop%step() == 20)) then
      if (.not. is_open) then
        open (newunit=log, file='/dev/null', action='write')
        call build()
        is_open = .true.
      end if
      write (log, *) loop%step(), grown(1, 1)
    end if
  end function
end module

program main
  use beaming
  implicit none
  type(bellows_program) :: p
  character(32) :: text
  integer :: steps
  tick = 1
  is_open = .false.
  call get_command_argument(1, way)
  call get_command_argument(2, text)
  read (text, *) used_at
  call get_command_argument(3, text)
  read (text, *) steps
  p = bellows_program([32, 32])
  u = p%field('u', 0d0)
  add = p%phase('add', sweep, updates=[u])
  call p%stop_after(steps)
  call p%run(iterate)
end program

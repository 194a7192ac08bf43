! As keeper.cpp, with Fortran's SAVE, COMMON, module and threadprivate variables.
module saving
  use bellows
  implicit none
  type(bellows_field) :: u
  type(bellows_phase) :: add
  character(32) :: way, message
  real(8) :: time = 0, gain = 1, work(8)
  real(8) :: first_step = 0, stages(3) = [1, 2, 3]
  integer :: stage, unit
  logical :: is_on = .false., is_first = .true.
  real(8), allocatable :: scratch(:), factors(:), packed(:)
  !$omp threadprivate(gain, work, scratch)
contains
  pure function text_of(number)
    integer(8), intent(in) :: number
    character(:), allocatable :: text_of
    character(20) :: digits
    write (digits, '(i0)') number
    text_of = trim(digits)
  end function

  real(8) function from_table(nth)
    integer, intent(in) :: nth
    logical :: first = .true.
    real(8), allocatable, save :: table(:)
    real(8) :: weights(4000)
    common /tables/ weights
    integer :: at
    !$omp critical (set_up)
    if (first) then
      table = [(1d0/at, at=1, 100)]
      weights = [(sqrt(1d0*at), at=1, 4000)]
      weights = weights/sum(weights)
      first = .false.
    end if
    !$omp end critical (set_up)
    from_table = table(1 + mod(nth, 100)) + weights(1 + mod(nth, 4000))
  end function

  real(8) function amount(step)
    integer, intent(in) :: step
    integer :: calls = 0
    real(8) :: total
    common /budget/ total
    character(16) :: text
    amount = 0
    select case (way)
    case ('if-first', 'ported-if-first')
      amount = from_table(step)
    case ('scratch')
      if (.not. allocated(scratch)) allocate (scratch(100))
      scratch = step
      work = scratch(:8)/3
      amount = sum(work)
    case ('output')
      write (text, *) step
      write (0, *) text
      read (text, *) amount
    case ('saved')
      if (step == 107) calls = calls + 1
      if (step == 107) write (0, *) calls
      amount = calls
    case ('packed')
      if (step == 107) packed(2) = 0
    case ('common')
      total = total + 1
      if (total > 1d6) amount = 1
    case ('module')
      if (time > 1d6) amount = 1
    case ('threadprivate')
      if (step == 107) amount = gain
    end select
  end function

  subroutine set_once(loop)
    type(bellows_loop), intent(in) :: loop
    character(32) :: text
    real(8) :: total
    select case (way)
    case ('index')
      total = 0
      do stage = 1, size(stages)
        total = total + stages(stage)*loop%step()
      end do
      write (text, *) total
      call loop%emit(text)
    case ('log')
      if (mod(loop%step(), 25) /= 0) return
      open (newunit=unit, file='/dev/null', position='append', action='write')
      do stage = 1, size(stages)
        write (unit, *) stages(stage)
      end do
      close (unit)
    case ('flag-outside')
      if (is_first) factors = 2*stages
      is_first = .false.
      write (text, *) factors(2)
      call loop%emit(text)
    case ('remembered')
      if (is_first) first_step = loop%step()
      is_first = .false.
      write (text, *) first_step
      if (loop%step() == 107) call loop%emit(text)
    case ('switch')
      if (loop%step() == 20) is_on = .true.
    end select
  end subroutine

  subroutine sweep(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: cells(:, :), plane(:, :), row(:)
    call t%write(u, cells)
    if (way == 'ported-scratch') then
      call t%scratch(plane, t%lo - 1, t%hi + 1)
      call t%scratch(row, [1], [8])
      if (any(plane /= 0) .or. any(ubound(plane) /= t%hi(:2) + 1)) error stop
      plane = int(t%step)
      row = plane(t%lo(1) - 1:t%lo(1) + 6, t%hi(2) + 1)/3
      cells(t%lo(1), t%lo(2)) = cells(t%lo(1), t%lo(2)) + sum(row)
    end if
    cells(t%lo(1), t%lo(2)) = cells(t%lo(1), t%lo(2)) + amount(int(t%step))
    if (t%step == 107 .and. all(t%hi(:2) == 32) .and. is_on) cells(32, 32) = 1
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    integer :: log
    character(32) :: text
    real(8) :: noise
    call loop%run(add)
    iterate = .true.
    if (way == 'random-course') then
      call random_number(noise)
      write (text, *) noise
      call loop%emit(text)
      return
    end if
    call set_once(loop)
    open (newunit=log, file='/dev/null', position='append', action='write')
    if (way == 'if-first') write (log, *) from_table(1)
    write (log, *) loop%step()
    close (log)
    if (way == 'message') write (message, *) 'step', loop%step()
    if (way == 'message') call loop%emit(trim(message))
    if (way == 'text') call loop%emit('cube '//text_of(loop%step()**3))
    if (way == 'module') time = 0.1d0*loop%step()
  end function
end module

program main
  use saving
  implicit none
  type(bellows_program) :: p
  character(32) :: text
  integer :: steps
  call get_command_argument(1, way)
  call get_command_argument(2, text)
  read (text, *) steps
  packed = pack(stages, stages < steps)  ! The library allocates it.
  if (way == 'threadprivate') gain = 2
  if (way == 'ported-if-first') time = 0*from_table(0)
  p = bellows_program([32, 32])
  u = p%field('u', 0d0)
  add = p%phase('add', sweep, updates=[u])
  call p%stop_after(steps)
  call p%run(iterate)
end program

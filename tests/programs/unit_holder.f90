! Its loop waits for supersteps with an input open, a log open, and in the middle of a WRITE.
! Usage: unit_holder INPUT ITERATIONS
module holding
  use bellows
  use, intrinsic :: iso_c_binding
  implicit none
  type(bellows_field) :: u
  type(bellows_phase) :: grow
  type(bellows_reduction) :: total
  character(400) :: input
  integer :: iterations
  interface
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface
contains
  subroutine add(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: cells(:, :)
    call usleep(1000)
    call t%write(u, cells)
    cells = cells + 1
    call t%reduce(total, sum(cells))
  end subroutine

  integer function next_step(loop)
    type(bellows_loop), intent(in) :: loop
    call loop%run(grow)
    next_step = nint(loop%result(total))/32**2
  end function

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    integer :: stage, number
    logical :: is_open
    open (11, file=input, status='old', action='read')
    do stage = 1, 10
      read (11, *) number
      inquire (10, opened=is_open)
      if (.not. is_open) open (10, file=loop%append_file('log'))
      write (10, '(i0, 1x, i0)') number, next_step(loop)
    end do
    close (10)
    close (11)
    iterate = loop%iteration + 1 < iterations
  end function
end module

program unit_holder
  use holding
  implicit none
  type(bellows_program) :: p
  character(20) :: word
  call get_command_argument(1, input)
  call get_command_argument(2, word)
  read (word, *) iterations
  open (11, file=input, status='old', action='read')
  close (11)
  p = bellows_program([32, 32])
  u = p%field('u', 0d0)
  total = p%sum()
  grow = p%phase('grow', add, updates=[u], reduces=[total])
  call p%run(iterate)
end program

! As closer.cpp.
module closings
  use bellows
  implicit none
  type :: globals_type
    integer(8) :: total
  end type
  type(bellows_phase) :: rest
  integer :: steps
contains
  subroutine do_nothing(t)
    type(bellows_tile), intent(in) :: t
    if (t%step < 0) call bellows_fail('time runs backwards')
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    type(globals_type), pointer :: globals
    call loop%run(rest)
    call c_f_pointer(loop%globals, globals)
    globals%total = globals%total + loop%step()
    open (10, file=loop%append_file('log'))
    write (10, '(i0)') loop%step()
    close (10)
    iterate = loop%step() < steps
  end function
end module

program closer
  use closings
  implicit none
  type(bellows_program) :: p
  type(globals_type), pointer :: globals
  character(1000) :: word
  integer :: status
  call get_command_argument(1, word)
  read (word, *) steps
  print '(a)', 'set up'
  p = bellows_program([32, 32])
  call c_f_pointer(p%globals(globals_type(0)), globals)
  rest = p%phase('rest', do_nothing, updates=[p%field('u', 0d0)])
  call p%run(iterate)
  call c_f_pointer(p%final_globals(), globals)
  print '(a, i0)', 'total ', globals%total
  open (11, file='totals', position='append')
  write (11, '(i0)') globals%total
  close (11)
  print '(a)', 'goodbye'
  status = 0
  call get_command_argument(2, word)
  if (word /= '') call execute_command_line(trim(word), exitstat=status)
  if (status /= 0) stop 3
end program

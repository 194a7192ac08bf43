! As saver.f90, with the variables of a main program that contains its kernel and its loop.
program main
  use bellows
  implicit none
  type(bellows_program) :: p
  type(bellows_field) :: u
  type(bellows_phase) :: add
  type(bellows_reduction) :: total
  character(32) :: way
  integer :: i, ios, lu, nsub
  logical :: there, first = .true., on = .false., header_done = .false.
  real(8) :: w(5) = [1,2,3,4,5], r0 = -1, amp = 0, coef(4)
  call get_command_argument(1, way)
  print *, way  ! It leaves the address of the unit in this frame.
  p = bellows_program([32, 32])
  u = p%field('u', 0d0)
  total = p%sum()
  add = p%phase('add', sweep, updates=[u], reduces=[total])
  call p%stop_after(130)
  call p%run(iterate)
contains
  subroutine sweep(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: c(:, :)
    character(20) :: s
    real(8) :: x
    call t%write(u, c)
    x = 1
    if (way == 'internal') then
      write (s, *) int(t%step); read (s, *) x
    end if
    if (t%step == 107 .and. all(t%hi(:2) == 32)) x = x + amp
    if (on .and. all(t%hi(:2) == 32)) x = 2
    c(t%lo(1), t%lo(2)) = c(t%lo(1), t%lo(2)) + x
    call t%reduce(total, c(t%lo(1), t%lo(2)))
  end subroutine
  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    real(8) :: s
    if (way == 'index') then
      do i = 1, 1
        call loop%run(add)
      end do
    else
      call loop%run(add)
    end if
    s = loop%result(total)
    iterate = .true.
    select case (way)
    case ('log')
      if (mod(loop%step(), 10) == 0) then
        inquire (file='host.log', exist=there)
        open (newunit=lu, file='host.log', position='append', action='write', iostat=ios)
        write (lu, *) s, (w(i), i=1, 5)
        close (lu)
      end if
    case ('print')
      if (.not. header_done) print *, 'step total'
      header_done = .true.
      if (mod(loop%step(), 10) == 0) print *, loop%step(), s
    case ('bare-print')
      print *, loop%step(), s
    case ('table')
      if (first) then
        do i = 1, 4
          coef(i) = 1d0/i
        end do
        first = .false.
      end if
      iterate = s*coef(2) < 1d9
    case ('nsub')
      nsub = 3
      iterate = s*nsub < 1d9
    case ('first-sum')
      if (r0 < 0) r0 = s
      if (loop%step() == 120) iterate = s/r0 < 50
    case ('kick')
      if (loop%step() == 30) amp = 5
    case ('latch')
      if (.not. on .and. s > 300) on = .true.
    end select
  end function
end program

! Diffusion that uses a file as Fortran programs do, with no `action` in OPEN.
! Usage: logbook STEPS WAY FILE. The ways are
!   deck:   the kernel reads a number from it, if it has one;
!   opened-deck: the same, after the main program has opened and closed it;
!   next, rewound, record, position: the main program opens it, and the loop reads from there;
!   kernel-record: the main program opens it, and the kernel reads its first record;
!   switch: the kernel inquires once whether it exists, which bears on the last superstep.
module logbook
  use, intrinsic :: iso_c_binding, only: c_int
  use bellows
  implicit none
  type(bellows_field) :: u
  type(bellows_phase) :: diffuse
  integer :: steps
  character(4096) :: way, path
  integer, parameter :: log = 17
contains
  subroutine warm(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: a(:)
    integer :: i
    call t%write(u, a)
    a(t%lo(1):t%hi(1)) = [(mod(i*i, 17), i=t%lo(1), t%hi(1))]
  end subroutine

  subroutine sweep(t)
    type(bellows_tile), intent(in) :: t
    interface
      integer(c_int) function usleep(microseconds) bind(c)
        import :: c_int
        integer(c_int), value :: microseconds
      end function
    end interface
    real(8), pointer :: old(:), new(:)
    real(8) :: source
    integer :: deck, status
    character :: digit
    logical :: has_inquired, is_there
    common /memo/ has_inquired, is_there  ! Tests vouch for it.
    source = 0
    if (way == 'switch' .and. .not. has_inquired) inquire (file=path, exist=is_there)
    if (way == 'switch') has_inquired = .true.
    if (is_there .and. t%step == steps) source = 1
    if (index(way, 'deck') > 0) then
      open (newunit=deck, file=path)
      read (deck, *, iostat=status) source
      close (deck)
    end if
    if (way == 'kernel-record') read (log, rec=1) digit
    call t%read(u, old)
    call t%write(u, new)
    associate (lo => t%lo(1), hi => t%hi(1))
      new(lo:hi) = (old(lo - 1:hi - 1) + old(lo + 1:hi + 1))/2 + source
    end associate
    status = usleep(1000)
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    character :: digit
    call loop%run(diffuse)
    iterate = loop%step() < steps
    if (way == 'rewound') rewind (log)
    if (way == 'next' .or. way == 'rewound') read (log, *) digit
    if (way == 'record') read (log, rec=1) digit
    if (way == 'position') read (log, pos=1) digit
  end function
end module

program main
  use logbook
  implicit none
  type(bellows_program) :: p
  call get_command_argument(1, way)
  read (way, *) steps
  call get_command_argument(2, way)
  call get_command_argument(3, path)
  if (way == 'opened-deck') open (log, file=path)
  if (way == 'opened-deck') close (log)
  if (way == 'next' .or. way == 'rewound') open (log, file=path)
  if (index(way, 'record') > 0) open (log, file=path, access='direct', recl=1)
  if (way == 'position') open (log, file=path, access='stream')
  p = bellows_program([64])
  u = p%field('u', 0d0, margin=bellows_halo(1))
  call p%tiles(least=[32])
  call p%start(warm)
  diffuse = p%phase('diffuse', sweep, reads=[u], halo=bellows_halo(1), overwrites=[u])
  call p%run(iterate)
end program

! Sends, appends and assigns values that have padding, from a stack that is full of its argument.
module injector_kernels
  use, intrinsic :: iso_c_binding
  use bellows
  implicit none
  type, abstract :: body
  end type
  type, extends(body) :: particle
    real(8) :: x, y
    integer :: id
    real(8) :: tracers(0) = 0
    character(0) :: label = ''
  end type
  type, bind(c) :: cell
    integer(c_int8_t) :: level
    real(c_float) :: weight(2, -1:1)
  end type
  type, extends(particle) :: probe
    character(3) :: tag
    type(cell) :: near(2)
    logical(1) :: is_lit
    complex(8) :: phase
    integer(2) :: counts(201)
  end type
  type(bellows_field) :: u, ions, tracks, probes
  type(bellows_phase) :: push, track
  integer :: litter
contains
  subroutine soil_stack()
    integer, volatile :: scratch(256)
    integer(8) :: now
    call system_clock(now)
    scratch = merge(int(mod(now, 1000003_8)), litter, litter < 0)
  end subroutine

  subroutine hand_in(t, is_sent)
    type(bellows_tile), intent(in) :: t
    logical, intent(in) :: is_sent
    type(particle) :: ion
    ion%x = 1
    ion%y = 2
    ion%id = int(t%step)
    if (is_sent) then
      call t%send(ions, t%lo(:1), ion)
      call t%send(ions, t%lo(:1), particle(3, 4, int(t%step)))
    else if (t%lo(1) == 1) then
      call t%append(tracks, ion)
    end if
  end subroutine

  subroutine fill(one)
    type(probe), intent(inout) :: one
    one = transfer(spread(litter, 1, storage_size(one)/32), one)
    one%x = 1
    one%y = 2
    one%id = 3
    one%tag = 'abc'
    one%near%level = -1_1
    one%near(1)%weight = reshape([1, 2, 3, 4, 5, 6], [2, 3])
    one%near(2)%weight = 7
    one%is_lit = .true.
    one%phase = (8, 9)
    one%counts = -1_2
  end subroutine

  subroutine place(t)
    type(bellows_tile), intent(in) :: t
    type(probe), pointer :: items(:)
    call c_f_pointer(t%write_list(probes, 1), items, [1])
    call fill(items(1))
  end subroutine

  subroutine inject(t)
    type(bellows_tile), intent(in) :: t
    call soil_stack()
    call hand_in(t, .true.)
  end subroutine

  subroutine note(t)
    type(bellows_tile), intent(in) :: t
    call soil_stack()
    call hand_in(t, .false.)
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    type(probe), pointer :: g
    call c_f_pointer(loop%globals, g)
    call fill(g)
    call loop%run(push)
    call loop%run(track)
    iterate = loop%iteration < 20
  end function
end module

program injector
  use injector_kernels
  type(bellows_program) :: p
  character(8) :: word
  type(probe) :: mold
  type(probe), pointer :: g
  call get_command_argument(1, word)
  read (word, *) litter
  p = bellows_program([32])
  u = p%field('u', 0d0)
  ions = p%list('ions', particle(0, 0, 0))
  tracks = p%list('tracks', particle(0, 0, 0))
  probes = p%list('probes', mold)
  call c_f_pointer(p%globals(mold), g)
  call fill(g)
  call p%start(place)
  push = p%phase('push', inject, updates=[ions])
  call p%sends(push, ions, bellows_halo(1))
  track = p%phase('track', note, appends=[tracks], any_box=.true.)
  call p%run(iterate)
end program

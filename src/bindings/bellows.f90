! The Fortran interface, over the C one. See docs/c-and-fortran.md.
module bellows
  use bellows_c, bellows_fail => fail
  use bellows_loops
  use bellows_tiles
  implicit none
  private
  public :: bellows_program, bellows_field, bellows_reduction, bellows_phase, bellows_halo
  public :: bellows_tile, bellows_loop, bellows_fail, c_f_pointer

  integer, parameter :: seed_words = 40  ! gfortran has 8, and had 33.

  ! Add them to name several.
  integer, parameter, public :: bellows_low_x = 1, bellows_high_x = 2, bellows_low_y = 4, &
                                bellows_high_y = 8, bellows_low_z = 16, bellows_high_z = 32, &
                                bellows_all_edges = 63

  type :: bellows_halo
    type(c_halo), private :: sides
  end type
  interface bellows_halo
    module procedure new_halo
  end interface

  type :: bellows_program
    type(c_ptr), private :: handle = c_null_ptr
    integer, private :: dimensions = 0
  contains
    procedure :: members, coordinates, per_member, sum_over_members
    procedure :: globals, field, list, mirror, extend, edge, tiles, start, load
    procedure, nopass :: final_globals => bellows_final_globals  ! After run, for c_f_pointer.
    procedure :: sum => add_sum
    procedure :: min => add_min
    procedure :: max => add_max
    procedure :: phase, reads, sends, accumulates, swaps, expect_steps, stop_after, run
  end type
  interface bellows_program
    module procedure new_program
  end interface

  abstract interface
    subroutine kernel_type(tile)
      import
      type(bellows_tile), intent(in) :: tile
    end subroutine
    ! It fills the ghost cells from lo to hi.
    subroutine edge_type(tile, lo, hi)
      import
      type(bellows_tile), intent(in) :: tile
      integer, intent(in) :: lo(3), hi(3)
    end subroutine
    logical function body_type(loop)
      import
      type(bellows_loop), intent(in) :: loop
    end function
  end interface

  ! What C is given as a function's `data`, so that the program's procedures need not be bind(c).
  type :: callback
    procedure(kernel_type), pointer, nopass :: kernel => null()
    procedure(edge_type), pointer, nopass :: fill => null()
    procedure(body_type), pointer, nopass :: body => null()
    type(callback), pointer :: earlier => null()
  end type
  type(callback), pointer :: latest => null()

contains

  type(bellows_program) function new_program(extent, periodic) result(program)
    integer, intent(in) :: extent(:)
    logical, intent(in), optional :: periodic(:)
    program%handle = bellows_create(size(extent), int(extent, c_int64_t), three_flags(periodic))
    program%dimensions = size(extent)
  end function

  ! `depth` serves each side that `below` and `above` do not name. It is 1 if none is given.
  type(bellows_halo) function new_halo(depth, corners, below, above) result(halo)
    integer, intent(in), optional :: depth, below(:), above(:)
    logical, intent(in), optional :: corners
    halo%sides%below = int(three(below, or_else(depth, 1)))
    halo%sides%above = int(three(above, or_else(depth, 1)))
    halo%sides%corners = .false.
    if (present(corners)) halo%sides%corners = corners
  end function

  subroutine members(program, count)
    class(bellows_program), intent(in) :: program
    integer, intent(in) :: count
    call bellows_members(program%handle, int(count, c_int64_t))
  end subroutine

  ! `origin` is where the first cell lies.
  subroutine coordinates(program, spacing, origin, units)
    class(bellows_program), intent(in) :: program
    real(c_double), intent(in), optional :: spacing(:), origin(:)
    character(*), intent(in), optional :: units
    character(:), allocatable :: text
    text = ''
    if (present(units)) text = units
    call bellows_coordinates(program%handle, along_all(spacing, 1d0), along_all(origin, 0d0), &
                             c_text(text))
  contains
    function along_all(values, rest)
      real(c_double), intent(in), optional :: values(:)
      real(c_double), intent(in) :: rest
      real(c_double) :: along_all(3)
      along_all = rest
      if (.not. present(values)) return
      if (size(values) /= program%dimensions .or. size(values) > 3) then
        write (0, '(a)') 'bellows: a spacing or an origin needs one value for each dimension'
        call c_exit(1)
      end if
      along_all(:size(values)) = values
    end function
  end subroutine

  subroutine per_member(program, reduction)
    class(bellows_program), intent(in) :: program
    type(bellows_reduction), intent(in) :: reduction
    call bellows_per_member(program%handle, reduction)
  end subroutine

  type(bellows_phase) function sum_over_members(program, field)
    class(bellows_program), intent(in) :: program
    type(bellows_field), intent(in) :: field
    sum_over_members = bellows_sum_over_members(program%handle, field)
  end function

  ! The first value of the globals, for c_f_pointer. It is all zeros. `mold` is of their type.
  type(c_ptr) function globals(program, mold)
    class(bellows_program), intent(in) :: program
    class(*), intent(in) :: mold
    globals = bellows_add_globals(program%handle, storage_size(mold, c_size_t)/8)
    call note_type(program, mold)
  end function

  ! Has the runtime look up the components of the list's items, or else of the globals. No C
  ! function can be declared to take a class(*), so this one is called through a pointer.
  subroutine note_type(program, mold, list)
    class(bellows_program), intent(in) :: program
    class(*), intent(in) :: mold
    type(bellows_field), intent(in), optional :: list
    interface
      subroutine bellows_note_type() bind(c)
      end subroutine
    end interface
    abstract interface
      subroutine as_called(program, mold, bytes, list)
        import :: c_ptr, c_size_t, bellows_field
        type(c_ptr), value :: program
        class(*), intent(in) :: mold
        integer(c_size_t), value :: bytes
        type(bellows_field), intent(in), optional :: list
      end subroutine
    end interface
    procedure(as_called), pointer :: note
    type(c_funptr) :: address
    address = c_funloc(bellows_note_type)
    call c_f_procpointer(address, note)
    call note(program%handle, mold, storage_size(mold, c_size_t)/8, list)
  end subroutine

  ! Gives -1, which the runtime refuses, for a type that it does not know.
  subroutine classify(number, code, options)
    class(*), intent(in) :: number
    integer(c_int), intent(out) :: code
    type(c_field_options), intent(out) :: options
    select type (number)
    type is (real(c_float)); code = type_float; options%outside = number
    type is (real(c_double)); code = type_double; options%outside = number
    type is (integer(c_int32_t)); code = type_int32; options%integer_outside = number
    type is (integer(c_int64_t)); code = type_int64; options%integer_outside = number
    class default; code = -1
    end select
  end subroutine

  ! The field has the type and kind of `outside`. With `frames`, it is a set of so many frames.
  type(bellows_field) function field(program, name, outside, margin, staggered, width, width_last, &
                                     frames, coarsen, units, components)
    class(bellows_program), intent(in) :: program
    character(*), intent(in) :: name
    class(*), intent(in) :: outside
    type(bellows_halo), intent(in), optional :: margin
    logical, intent(in), optional :: staggered(:), width_last
    integer, intent(in), optional :: width, frames, coarsen(:)
    character(*), intent(in), optional :: units, components(:)
    type(c_field_options) :: options
    type(c_halo), target :: sides
    integer(c_int) :: code
    integer :: n
    call classify(outside, code, options)
    ! Fortran counts on an array's bounds, so they never depend on what the phases read.
    sides = c_halo(0, 0, .false.)
    if (present(margin)) sides = margin%sides
    options%margin = c_loc(sides)
    options%staggered = three_flags(staggered)
    options%coarsen = three(coarsen, 1)
    options%width = or_else(width, 0)
    if (present(width) .and. options%width == 0) options%width = -1  ! C would take it for none.
    if (present(width_last)) options%width_last = width_last
    if (present(frames)) then
      field = bellows_add_frames(program%handle, c_text(name), code, int(frames, c_int64_t), options)
    else
      field = bellows_add_field(program%handle, c_text(name), code, options)
    end if
    if (present(units)) call bellows_set_units(program%handle, field, c_text(units))
    if (.not. present(components)) return
    do n = 1, size(components)
      call bellows_name_component(program%handle, field, c_text(components(n)))
    end do
  end function

  ! Its items have the type of `mold`, which may be a derived one.
  type(bellows_field) function list(program, name, mold)
    class(bellows_program), intent(in) :: program
    character(*), intent(in) :: name
    class(*), intent(in) :: mold
    integer(c_int) :: code
    type(c_field_options) :: unused
    call classify(mold, code, unused)
    list = bellows_add_list(program%handle, c_text(name), merge(type_byte, code, code < 0), &
                            merge(storage_size(mold, c_int64_t)/8, 1_c_int64_t, code < 0))
    if (code < 0) call note_type(program, mold, list)
  end function

  type(bellows_reduction) function reduction(program, combine, size, integers, name)
    class(bellows_program), intent(in) :: program
    integer(c_int), intent(in) :: combine
    integer, intent(in), optional :: size
    logical, intent(in), optional :: integers
    character(*), intent(in), optional :: name
    integer(c_int) :: code
    character(:), allocatable :: text
    text = ''
    if (present(name)) text = name
    code = type_double
    if (present(integers)) code = merge(type_int64, type_double, integers)
    reduction = bellows_add_named_reduction(program%handle, c_text(text), combine, code, &
                                            int(or_else(size, 1), c_int64_t))
  end function

  type(bellows_reduction) function add_sum(program, size, integers, name)
    class(bellows_program), intent(in) :: program
    integer, intent(in), optional :: size
    logical, intent(in), optional :: integers
    character(*), intent(in), optional :: name
    add_sum = reduction(program, combine_sum, size, integers, name)
  end function

  type(bellows_reduction) function add_min(program, size, integers, name)
    class(bellows_program), intent(in) :: program
    integer, intent(in), optional :: size
    logical, intent(in), optional :: integers
    character(*), intent(in), optional :: name
    add_min = reduction(program, combine_min, size, integers, name)
  end function

  type(bellows_reduction) function add_max(program, size, integers, name)
    class(bellows_program), intent(in) :: program
    integer, intent(in), optional :: size
    logical, intent(in), optional :: integers
    character(*), intent(in), optional :: name
    add_max = reduction(program, combine_max, size, integers, name)
  end function

  subroutine mirror(program, fields, edges, sign, signs)
    class(bellows_program), intent(in) :: program
    type(bellows_field), intent(in) :: fields(:)
    integer, intent(in) :: edges
    integer, intent(in), optional :: sign, signs(:)
    integer :: n
    do n = 1, size(fields)
      if (present(signs)) then
        call bellows_mirror(program%handle, fields(n), edges, size(signs), signs)
      else
        call bellows_mirror(program%handle, fields(n), edges, 1, [or_else(sign, 1)])
      end if
    end do
  end subroutine

  subroutine extend(program, fields, edges)
    class(bellows_program), intent(in) :: program
    type(bellows_field), intent(in) :: fields(:)
    integer, intent(in) :: edges
    integer :: n
    do n = 1, size(fields)
      call bellows_extend(program%handle, fields(n), edges)
    end do
  end subroutine

  subroutine edge(program, field, edges, fill)
    class(bellows_program), intent(in) :: program
    type(bellows_field), intent(in) :: field
    integer, intent(in) :: edges
    procedure(edge_type) :: fill
    call add_callback()
    latest%fill => fill
    call bellows_edge(program%handle, field, edges, c_funloc(call_edge), c_loc(latest))
  end subroutine

  subroutine tiles(program, least, most, multiple_of)
    class(bellows_program), intent(in) :: program
    integer, intent(in), optional :: least(:), most(:), multiple_of(:)
    call bellows_limit_tiles(program%handle, three(least, 0), three(most, 0), three(multiple_of, 0))
  end subroutine

  subroutine start(program, kernel)
    class(bellows_program), intent(in) :: program
    procedure(kernel_type) :: kernel
    call add_callback()
    latest%kernel => kernel
    call bellows_add_start(program%handle, c_funloc(call_kernel), c_loc(latest))
  end subroutine

  subroutine load(program, field, file, dataset, units, missing, member)
    class(bellows_program), intent(in) :: program
    type(bellows_field), intent(in) :: field
    character(*), intent(in) :: file, dataset
    character(*), intent(in), optional :: units
    real(c_double), intent(in), optional :: missing
    integer, intent(in), optional :: member
    integer(c_int64_t), allocatable :: from_zero  ! It counts as absent unless it is allocated.
    character(:), allocatable :: wanted
    wanted = ''
    if (present(units)) wanted = units
    if (present(member)) from_zero = member - 1
    call bellows_load_member(program%handle, field, c_text(file), c_text(dataset), c_text(wanted), &
                             missing, from_zero)
  end subroutine

  ! `halo` is that of all the fields in `reads`. The method `reads` adds others.
  type(bellows_phase) function phase(program, name, kernel, reads, halo, updates, writes, &
                                     overwrites, reduces, any_box, appends, loads, stores, discards)
    class(bellows_program), intent(in) :: program
    character(*), intent(in) :: name
    procedure(kernel_type) :: kernel
    type(bellows_field), intent(in), optional :: reads(:), updates(:), writes(:), overwrites(:)
    type(bellows_field), intent(in), optional :: loads(:), stores(:), discards(:)
    type(bellows_halo), intent(in), optional :: halo
    type(bellows_reduction), intent(in), optional :: reduces(:)
    logical, intent(in), optional :: any_box
    type(bellows_field), intent(in), optional :: appends(:)
    integer :: n
    call add_callback()
    latest%kernel => kernel
    phase = bellows_add_phase(program%handle, c_text(name), c_funloc(call_kernel), c_loc(latest))
    if (present(reads)) call program%reads(phase, reads, halo)
    if (present(updates)) call uses(program, phase, access_updates, updates)
    if (present(writes)) call uses(program, phase, access_writes, writes)
    if (present(overwrites)) call uses(program, phase, access_overwrites, overwrites)
    if (present(any_box)) then
      if (any_box) call bellows_any_box(program%handle, phase)
    end if
    if (present(appends)) then
      do n = 1, size(appends)
        call bellows_appends(program%handle, phase, appends(n))
      end do
    end if
    if (present(loads)) call uses(program, phase, access_reads, loads)
    if (present(stores)) call uses(program, phase, access_writes, stores)
    if (present(discards)) then
      do n = 1, size(discards)
        call bellows_discards(program%handle, phase, discards(n))
      end do
    end if
    if (.not. present(reduces)) return
    do n = 1, size(reduces)
      call bellows_reduces(program%handle, phase, reduces(n))
    end do
  end function

  subroutine uses(program, phase, access, fields)
    class(bellows_program), intent(in) :: program
    type(bellows_phase), intent(in) :: phase
    integer(c_int), intent(in) :: access
    type(bellows_field), intent(in) :: fields(:)
    integer :: n
    do n = 1, size(fields)
      call bellows_uses(program%handle, phase, access, fields(n))
    end do
  end subroutine

  subroutine reads(program, phase, fields, halo)
    class(bellows_program), intent(in) :: program
    type(bellows_phase), intent(in) :: phase
    type(bellows_field), intent(in) :: fields(:)
    type(bellows_halo), intent(in), optional :: halo
    integer :: n
    call uses(program, phase, access_reads, fields)
    if (.not. present(halo)) return
    do n = 1, size(fields)
      call bellows_reads(program%handle, phase, fields(n), halo%sides)
    end do
  end subroutine

  subroutine sends(program, phase, list, reach)
    class(bellows_program), intent(in) :: program
    type(bellows_phase), intent(in) :: phase
    type(bellows_field), intent(in) :: list
    type(bellows_halo), intent(in) :: reach
    call bellows_sends(program%handle, phase, list, reach%sides)
  end subroutine

  subroutine accumulates(program, phase, field, reach)
    class(bellows_program), intent(in) :: program
    type(bellows_phase), intent(in) :: phase
    type(bellows_field), intent(in) :: field
    type(bellows_halo), intent(in) :: reach
    call bellows_accumulates(program%handle, phase, field, reach%sides)
  end subroutine

  subroutine swaps(program, phase, first, second)
    class(bellows_program), intent(in) :: program
    type(bellows_phase), intent(in) :: phase
    type(bellows_field), intent(in) :: first, second
    call bellows_swaps(program%handle, phase, first, second)
  end subroutine

  subroutine expect_steps(program, steps)
    class(bellows_program), intent(in) :: program
    integer, intent(in) :: steps
    call bellows_expect_steps(program%handle, int(steps, c_int64_t))
  end subroutine

  subroutine stop_after(program, steps)
    class(bellows_program), intent(in) :: program
    integer, intent(in) :: steps
    call bellows_stop_after(program%handle, int(steps, c_int64_t))
  end subroutine

  ! Runs `body` for as long as it gives .true. A failure ends the process. In a job it returns only
  ! once, in a new process that is started when the job has finished.
  subroutine run(program, body)
    use, intrinsic :: iso_fortran_env, only: output_unit
    class(bellows_program), intent(in) :: program
    procedure(body_type) :: body
    integer :: state(seed_words)
    integer(c_int) :: status
    ! What the program has printed comes before the run's lines. It may have closed the unit.
    flush (output_unit, iostat=status)
    ! The first look may ask the system for a seed, which a confined copy of the process cannot.
    call look_at_generator(state)
    call add_callback()
    latest%body => body
    status = bellows_run(program%handle, c_funloc(call_body), c_loc(latest))
    if (status /= 0) call c_exit(status)
  end subroutine

  subroutine add_callback()
    type(callback), pointer :: next
    allocate (next)
    next%earlier => latest
    latest => next
  end subroutine

  subroutine call_kernel(tile, data) bind(c, name='')
    type(c_ptr), value :: tile, data
    type(callback), pointer :: given
    integer :: before(seed_words), after(seed_words)
    call c_f_pointer(data, given)
    call look_at_generator(before)
    call given%kernel(tile_of(tile))
    call look_at_generator(after)
    if (any(after /= before)) call bellows_note_draw()
  end subroutine

  ! A call that moves RANDOM_NUMBER's generator on is most likely impure, and is checked at once.
  subroutine look_at_generator(state)
    integer, intent(out) :: state(seed_words)
    state = 0
    call random_seed(get=state)
  end subroutine

  subroutine call_edge(tile, ghosts, edge, data) bind(c, name='')
    type(c_ptr), value :: tile, data
    type(c_box), intent(in) :: ghosts
    integer(c_int), value :: edge
    type(callback), pointer :: given
    call c_f_pointer(data, given)
    call given%fill(tile_of(tile), int(ghosts%lower) + 1, int(ghosts%upper))
  end subroutine

  logical(c_bool) function call_body(loop, data) bind(c, name='')
    type(c_ptr), value :: loop, data
    type(callback), pointer :: given
    integer :: before(seed_words), after(seed_words)
    call c_f_pointer(data, given)
    call look_at_generator(before)
    call_body = given%body(loop_of(loop))
    call look_at_generator(after)
    if (any(after /= before)) call bellows_note_draw()
  end function

end module

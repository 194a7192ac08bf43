! include/bellows/bellows.h, in Fortran's words. Programs use the module `bellows` instead.
module bellows_c
  use, intrinsic :: iso_c_binding
  implicit none

  integer(c_int), parameter :: type_double = 0, type_float = 1, type_int64 = 2, type_int32 = 3, &
                               type_byte = 4
  integer(c_int), parameter :: combine_sum = 0, combine_min = 1, combine_max = 2
  integer(c_int), parameter :: access_reads = 1, access_updates = 2, access_writes = 3, &
                               access_overwrites = 4

  ! Of a path that the runtime gives, with blanks after it. gfortran keeps the length of a result
  ! that is allocatable in a static variable, which threads would share.
  integer, parameter :: path_length = 1024

  type, bind(c) :: bellows_field
    integer(c_int32_t) :: id = -1
  end type
  type, bind(c) :: bellows_reduction
    integer(c_int32_t) :: id = -1
  end type
  type, bind(c) :: bellows_phase
    integer(c_int32_t) :: id = -1
  end type

  type, bind(c) :: c_box
    integer(c_int64_t) :: lower(3), upper(3)
  end type
  type, bind(c) :: c_halo
    integer(c_int) :: below(3), above(3)
    logical(c_bool) :: corners
  end type
  type, bind(c) :: c_field_options
    real(c_double) :: outside = 0
    logical(c_bool) :: staggered(3) = .false.
    type(c_ptr) :: margin = c_null_ptr
    integer(c_int64_t) :: width = 1
    logical(c_bool) :: width_last = .false.
    integer(c_int64_t) :: integer_outside = 0
    integer(c_int64_t) :: coarsen(3) = 1
  end type
  type, bind(c) :: c_tile
    type(c_box) :: box
    integer(c_int64_t) :: step
    type(c_ptr) :: globals, runtime
    type(c_box) :: whole
    integer(c_int64_t) :: member
  end type
  type, bind(c) :: c_view
    type(c_ptr) :: data, array
    type(c_box) :: box, bounds
    integer(c_int64_t) :: stride(4), width
    integer(c_int) :: dimensions
    logical(c_bool) :: width_last, is_for_writing
    type(bellows_field) :: field
    type(c_ptr) :: tile
  end type
  type, bind(c) :: c_snapshot_options
    type(c_ptr) :: series = c_null_ptr, box = c_null_ptr
    integer(c_int64_t) :: every(3) = 1
    type(c_ptr) :: time = c_null_ptr
  end type

  interface
    type(c_ptr) function bellows_create(dimensions, extent, periodic) bind(c)
      import
      integer(c_int), value :: dimensions
      integer(c_int64_t), intent(in) :: extent(*)
      logical(c_bool), intent(in) :: periodic(*)
    end function
    subroutine bellows_members(program, count) bind(c)
      import
      type(c_ptr), value :: program
      integer(c_int64_t), value :: count
    end subroutine
    subroutine bellows_coordinates(program, spacing, origin, units) bind(c)
      import
      type(c_ptr), value :: program
      real(c_double), intent(in) :: spacing(*), origin(*)
      character(kind=c_char), intent(in) :: units(*)
    end subroutine
    subroutine bellows_set_units(program, field, units) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_field), value :: field
      character(kind=c_char), intent(in) :: units(*)
    end subroutine
    subroutine bellows_name_component(program, field, name) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_field), value :: field
      character(kind=c_char), intent(in) :: name(*)
    end subroutine
    subroutine bellows_per_member(program, reduction) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_reduction), value :: reduction
    end subroutine
    type(bellows_phase) function bellows_sum_over_members(program, field) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_field), value :: field
    end function
    type(c_ptr) function bellows_add_globals(program, bytes) bind(c)
      import
      type(c_ptr), value :: program
      integer(c_size_t), value :: bytes
    end function
    type(bellows_field) function bellows_add_field(program, name, type, options) bind(c)
      import
      type(c_ptr), value :: program
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: type
      type(c_field_options), intent(in) :: options
    end function
    type(bellows_field) function bellows_add_frames(program, name, type, count, options) bind(c)
      import
      type(c_ptr), value :: program
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: type
      integer(c_int64_t), value :: count
      type(c_field_options), intent(in) :: options
    end function
    type(bellows_field) function bellows_add_list(program, name, type, width) bind(c)
      import
      type(c_ptr), value :: program
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: type
      integer(c_int64_t), value :: width
    end function
    type(bellows_reduction) function bellows_add_named_reduction(program, name, combine, type, &
                                                                 size) bind(c)
      import
      type(c_ptr), value :: program
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: combine, type
      integer(c_int64_t), value :: size
    end function
    subroutine bellows_mirror(program, field, edges, count, signs) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_field), value :: field
      integer(c_int), value :: edges, count
      integer(c_int), intent(in) :: signs(*)
    end subroutine
    subroutine bellows_extend(program, field, edges) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_field), value :: field
      integer(c_int), value :: edges
    end subroutine
    subroutine bellows_edge(program, field, edges, fill, data) bind(c)
      import
      type(c_ptr), value :: program, data
      type(bellows_field), value :: field
      integer(c_int), value :: edges
      type(c_funptr), value :: fill
    end subroutine
    subroutine bellows_limit_tiles(program, least, most, multiple_of) bind(c)
      import
      type(c_ptr), value :: program
      integer(c_int64_t), intent(in) :: least(*), most(*), multiple_of(*)
    end subroutine
    subroutine bellows_note_draw() bind(c)
    end subroutine
    subroutine bellows_add_start(program, kernel, data) bind(c)
      import
      type(c_ptr), value :: program, data
      type(c_funptr), value :: kernel
    end subroutine
    subroutine bellows_load_member(program, field, file, dataset, units, missing, member) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_field), value :: field
      character(kind=c_char), intent(in) :: file(*), dataset(*), units(*)
      real(c_double), intent(in), optional :: missing
      integer(c_int64_t), intent(in), optional :: member
    end subroutine
    type(bellows_phase) function bellows_add_phase(program, name, kernel, data) bind(c)
      import
      type(c_ptr), value :: program, data
      character(kind=c_char), intent(in) :: name(*)
      type(c_funptr), value :: kernel
    end function
    subroutine bellows_uses(program, phase, access, field) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_phase), value :: phase
      integer(c_int), value :: access
      type(bellows_field), value :: field
    end subroutine
    subroutine bellows_reads(program, phase, field, halo) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_phase), value :: phase
      type(bellows_field), value :: field
      type(c_halo), value :: halo
    end subroutine
    subroutine bellows_swaps(program, phase, first, second) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_phase), value :: phase
      type(bellows_field), value :: first, second
    end subroutine
    subroutine bellows_discards(program, phase, field) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_phase), value :: phase
      type(bellows_field), value :: field
    end subroutine
    subroutine bellows_reduces(program, phase, reduction) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_phase), value :: phase
      type(bellows_reduction), value :: reduction
    end subroutine
    subroutine bellows_any_box(program, phase) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_phase), value :: phase
    end subroutine
    subroutine bellows_appends(program, phase, list) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_phase), value :: phase
      type(bellows_field), value :: list
    end subroutine
    subroutine bellows_sends(program, phase, list, reach) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_phase), value :: phase
      type(bellows_field), value :: list
      type(c_halo), value :: reach
    end subroutine
    subroutine bellows_accumulates(program, phase, field, reach) bind(c)
      import
      type(c_ptr), value :: program
      type(bellows_phase), value :: phase
      type(bellows_field), value :: field
      type(c_halo), value :: reach
    end subroutine
    subroutine bellows_expect_steps(program, steps) bind(c)
      import
      type(c_ptr), value :: program
      integer(c_int64_t), value :: steps
    end subroutine
    subroutine bellows_stop_after(program, steps) bind(c)
      import
      type(c_ptr), value :: program
      integer(c_int64_t), value :: steps
    end subroutine
    type(c_ptr) function bellows_final_globals() bind(c)
      import
    end function
    integer(c_int) function bellows_run(program, body, data) bind(c)
      import
      type(c_ptr), value :: program, data
      type(c_funptr), value :: body
    end function
    type(c_view) function bellows_read(tile, field, type) bind(c)
      import
      type(c_ptr), value :: tile
      type(bellows_field), value :: field
      integer(c_int), value :: type
    end function
    type(c_view) function bellows_write(tile, field, type) bind(c)
      import
      type(c_ptr), value :: tile
      type(bellows_field), value :: field
      integer(c_int), value :: type
    end function
    type(c_box) function bellows_box_of(tile, field) bind(c)
      import
      type(c_ptr), value :: tile
      type(bellows_field), value :: field
    end function
    type(c_ptr) function bellows_read_list(tile, list, count) bind(c)
      import
      type(c_ptr), value :: tile
      type(bellows_field), value :: list
      integer(c_int64_t), intent(out) :: count
    end function
    type(c_ptr) function bellows_write_list(tile, list, count) bind(c)
      import
      type(c_ptr), value :: tile
      type(bellows_field), value :: list
      integer(c_int64_t), value :: count
    end function
    subroutine bellows_append(tile, list, item, order) bind(c)
      import
      type(c_ptr), value :: tile
      type(bellows_field), value :: list
      type(*), intent(in) :: item
      integer(c_int64_t), value :: order
    end subroutine
    subroutine bellows_send(tile, list, i, j, k, item) bind(c)
      import
      type(c_ptr), value :: tile
      type(bellows_field), value :: list
      integer(c_int64_t), value :: i, j, k
      type(*), intent(in) :: item
    end subroutine
    subroutine bellows_reduce(tile, reduction, element, number) bind(c)
      import
      type(c_ptr), value :: tile
      type(bellows_reduction), value :: reduction
      integer(c_int64_t), value :: element
      real(c_double), value :: number
    end subroutine
    subroutine bellows_reduce_integer(tile, reduction, element, number) bind(c)
      import
      type(c_ptr), value :: tile
      type(bellows_reduction), value :: reduction
      integer(c_int64_t), value :: element, number
    end subroutine
    type(c_ptr) function bellows_scratch(tile, count, size) bind(c)
      import
      type(c_ptr), value :: tile
      integer(c_int64_t), value :: count
      integer(c_size_t), value :: size
    end function
    subroutine bellows_tile_emit(tile, line) bind(c)
      import
      type(c_ptr), value :: tile
      character(kind=c_char), intent(in) :: line(*)
    end subroutine
    type(c_ptr) function bellows_tile_append_file(tile, name) bind(c)
      import
      type(c_ptr), value :: tile
      character(kind=c_char), intent(in) :: name(*)
    end function
    type(c_ptr) function bellows_tile_replace_file(tile, name) bind(c)
      import
      type(c_ptr), value :: tile
      character(kind=c_char), intent(in) :: name(*)
    end function
    subroutine bellows_run_phase(loop, phase) bind(c)
      import
      type(c_ptr), value :: loop
      type(bellows_phase), value :: phase
    end subroutine
    subroutine bellows_run_phase_on_frame(loop, phase, frame) bind(c)
      import
      type(c_ptr), value :: loop
      type(bellows_phase), value :: phase
      integer(c_int64_t), value :: frame
    end subroutine
    subroutine bellows_choose_member(loop, member) bind(c)
      import
      type(c_ptr), value :: loop
      integer(c_int64_t), value :: member
    end subroutine
    subroutine bellows_record(loop, name, number) bind(c)
      import
      type(c_ptr), value :: loop
      character(kind=c_char), intent(in) :: name(*)
      real(c_double), value :: number
    end subroutine
    real(c_double) function bellows_result(loop, reduction, element) bind(c)
      import
      type(c_ptr), value :: loop
      type(bellows_reduction), value :: reduction
      integer(c_int64_t), value :: element
    end function
    integer(c_int64_t) function bellows_result_integer(loop, reduction, element) bind(c)
      import
      type(c_ptr), value :: loop
      type(bellows_reduction), value :: reduction
      integer(c_int64_t), value :: element
    end function
    real(c_double) function bellows_cell(loop, field, i, j, k, m) bind(c)
      import
      type(c_ptr), value :: loop
      type(bellows_field), value :: field
      integer(c_int64_t), value :: i, j, k, m
    end function
    type(c_ptr) function bellows_gather(loop, field, count) bind(c)
      import
      type(c_ptr), value :: loop
      type(bellows_field), value :: field
      integer(c_int64_t), intent(out) :: count
    end function
    subroutine bellows_scatter(loop, field, type, values, count) bind(c)
      import
      type(c_ptr), value :: loop, values
      type(bellows_field), value :: field
      integer(c_int), value :: type
      integer(c_int64_t), value :: count
    end subroutine
    type(c_ptr) function bellows_globals(loop) bind(c)
      import
      type(c_ptr), value :: loop
    end function
    integer(c_int64_t) function bellows_step(loop) bind(c)
      import
      type(c_ptr), value :: loop
    end function
    integer(c_int64_t) function bellows_iteration(loop) bind(c)
      import
      type(c_ptr), value :: loop
    end function
    subroutine bellows_emit(loop, line) bind(c)
      import
      type(c_ptr), value :: loop
      character(kind=c_char), intent(in) :: line(*)
    end subroutine
    subroutine bellows_snapshot(loop, count, fields, options) bind(c)
      import
      type(c_ptr), value :: loop
      integer(c_int), value :: count
      type(bellows_field), intent(in) :: fields(*)
      type(c_snapshot_options), intent(in) :: options
    end subroutine
    type(c_ptr) function bellows_append_file(loop, name) bind(c)
      import
      type(c_ptr), value :: loop
      character(kind=c_char), intent(in) :: name(*)
    end function
    type(c_ptr) function bellows_replace_file(loop, name) bind(c)
      import
      type(c_ptr), value :: loop
      character(kind=c_char), intent(in) :: name(*)
    end function
    pure integer(c_size_t) function c_strlen(text) bind(c, name='strlen')
      import
      type(c_ptr), value, intent(in) :: text
    end function
    subroutine bellows_allow_export(loop) bind(c)
      import
      type(c_ptr), value :: loop
    end subroutine
    subroutine c_fail(message) bind(c, name='bellows_fail')
      import
      character(kind=c_char), intent(in) :: message(*)
    end subroutine
    subroutine c_exit(status) bind(c, name='exit')
      import
      integer(c_int), value :: status
    end subroutine
  end interface

contains

  function c_text(text)
    character(*), intent(in) :: text
    character(len_trim(text) + 1, kind=c_char) :: c_text
    c_text = trim(text)//c_null_char
  end function

  function path_at(address)
    type(c_ptr), intent(in) :: address
    character(path_length) :: path_at
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(address, letters, [c_strlen(address)])
    if (size(letters) > path_length) call fail('the path of its file is too long: shorten TMPDIR')
    path_at = ''
    path_at(:size(letters)) = transfer(letters, path_at(:size(letters)))
  end function

  ! It does not return, so its copy of the message is on the stack, where that needs no freeing.
  subroutine fail(message)
    character(*), intent(in) :: message
    character(1025, kind=c_char) :: text  ! The runtime keeps no more than that.
    integer :: last
    text = message
    last = min(len_trim(text) + 1, len(text))
    text(last:last) = c_null_char
    call c_fail(text)
  end subroutine

  ! One element for each of three dimensions, with `rest` for those that are not given.
  function three(values, rest)
    integer, intent(in), optional :: values(:)
    integer, intent(in) :: rest
    integer(c_int64_t) :: three(3)
    three = rest
    if (present(values)) three(:min(3, size(values))) = values(:min(3, size(values)))
  end function

  function three_flags(values)
    logical, intent(in), optional :: values(:)
    logical(c_bool) :: three_flags(3)
    three_flags = .false.
    if (present(values)) three_flags(:min(3, size(values))) = values(:min(3, size(values)))
  end function

  integer function or_else(value, default)
    integer, intent(in), optional :: value
    integer, intent(in) :: default
    or_else = default
    if (present(value)) or_else = value
  end function

end module

! What the body of a Fortran time loop is given. Programs get it through the module `bellows`.
module bellows_loops
  use bellows_c
  implicit none
  private
  public :: bellows_loop, loop_of

  type :: bellows_loop
    integer :: iteration  ! How many were done before this one.
    type(c_ptr) :: globals
    type(c_ptr), private :: handle
  contains
    procedure :: run, step, cell, snapshot, emit, record, append_file, replace_file, allow_export
    procedure :: result => real_result
    procedure :: integer_result, gather
    generic :: scatter => scatter_r4, scatter_r8, scatter_i4, scatter_i8
    procedure, private :: scatter_r4, scatter_r8, scatter_i4, scatter_i8
  end type

contains

  type(bellows_loop) function loop_of(handle) result(loop)
    type(c_ptr), intent(in) :: handle
    loop = bellows_loop(int(bellows_iteration(handle)), bellows_globals(handle), handle)
  end function

  ! `frame` is for a phase that stores or loads frames. They count from 1.
  subroutine run(loop, phase, frame)
    class(bellows_loop), intent(in) :: loop
    type(bellows_phase), intent(in) :: phase
    integer, intent(in), optional :: frame
    if (present(frame)) then
      call bellows_run_phase_on_frame(loop%handle, phase, frame - 1_c_int64_t)
    else
      call bellows_run_phase(loop%handle, phase)
    end if
  end subroutine

  integer(c_int64_t) function step(loop)
    class(bellows_loop), intent(in) :: loop
    step = bellows_step(loop%handle)
  end function

  ! Members count from 1. With none, the call that follows is of all.
  subroutine choose(loop, member)
    class(bellows_loop), intent(in) :: loop
    integer, intent(in), optional :: member
    if (or_else(member, 1) < 1) call fail('it asked for a member below 1, which is the first')
    call bellows_choose_member(loop%handle, or_else(member, 0) - 1_c_int64_t)
  end subroutine

  real(c_double) function real_result(loop, reduction, element, member)
    class(bellows_loop), intent(in) :: loop
    type(bellows_reduction), intent(in) :: reduction
    integer, intent(in), optional :: element
    integer, intent(in), optional :: member
    call choose(loop, member)
    real_result = bellows_result(loop%handle, reduction, or_else(element, 1) - 1_c_int64_t)
  end function

  integer(c_int64_t) function integer_result(loop, reduction, element, member)
    class(bellows_loop), intent(in) :: loop
    type(bellows_reduction), intent(in) :: reduction
    integer, intent(in), optional :: element
    integer, intent(in), optional :: member
    call choose(loop, member)
    integer_result = bellows_result_integer(loop%handle, reduction, &
                                            or_else(element, 1) - 1_c_int64_t)
  end function

  real(c_double) function cell(loop, field, at, component, member)
    class(bellows_loop), intent(in) :: loop
    type(bellows_field), intent(in) :: field
    integer, intent(in) :: at(:)
    integer, intent(in), optional :: component
    integer, intent(in), optional :: member
    integer(c_int64_t) :: place(3)
    call choose(loop, member)
    place = three(at, 1) - 1
    cell = bellows_cell(loop%handle, field, place(1), place(2), place(3), &
                        or_else(component, 1) - 1_c_int64_t)
  end function

  ! For c_f_pointer: a whole field, or the `count` items of all tiles' lists.
  type(c_ptr) function gather(loop, field, count, member)
    class(bellows_loop), intent(in) :: loop
    type(bellows_field), intent(in) :: field
    integer, intent(out), optional :: count
    integer, intent(in), optional :: member
    integer(c_int64_t) :: values
    call choose(loop, member)
    gather = bellows_gather(loop%handle, field, values)
    if (present(count)) count = int(values)
  end function

  subroutine scatter_r4(loop, field, values, member)
    class(bellows_loop), intent(in) :: loop
    type(bellows_field), intent(in) :: field
    real(c_float), contiguous, target, intent(in) :: values(..)
    integer, intent(in), optional :: member
    call choose(loop, member)
    call bellows_scatter(loop%handle, field, type_float, c_loc(values), size(values, kind=c_int64_t))
  end subroutine

  subroutine scatter_r8(loop, field, values, member)
    class(bellows_loop), intent(in) :: loop
    type(bellows_field), intent(in) :: field
    real(c_double), contiguous, target, intent(in) :: values(..)
    integer, intent(in), optional :: member
    call choose(loop, member)
    call bellows_scatter(loop%handle, field, type_double, c_loc(values), size(values, kind=c_int64_t))
  end subroutine

  subroutine scatter_i4(loop, field, values, member)
    class(bellows_loop), intent(in) :: loop
    type(bellows_field), intent(in) :: field
    integer(c_int32_t), contiguous, target, intent(in) :: values(..)
    integer, intent(in), optional :: member
    call choose(loop, member)
    call bellows_scatter(loop%handle, field, type_int32, c_loc(values), size(values, kind=c_int64_t))
  end subroutine

  subroutine scatter_i8(loop, field, values, member)
    class(bellows_loop), intent(in) :: loop
    type(bellows_field), intent(in) :: field
    integer(c_int64_t), contiguous, target, intent(in) :: values(..)
    integer, intent(in), optional :: member
    call choose(loop, member)
    call bellows_scatter(loop%handle, field, type_int64, c_loc(values), size(values, kind=c_int64_t))
  end subroutine

  ! `lo` and `hi` are the first cell and the last.
  subroutine snapshot(loop, fields, series, lo, hi, every, time, member)
    class(bellows_loop), intent(in) :: loop
    type(bellows_field), intent(in) :: fields(:)
    character(*), intent(in), optional :: series
    integer, intent(in), optional :: lo(:), hi(:), every(:)
    real(c_double), intent(in), optional, target :: time
    integer, intent(in), optional :: member
    type(c_snapshot_options) :: options
    type(c_box), target :: box
    character(256, kind=c_char), target :: folder
    call choose(loop, member)
    if (present(lo) .neqv. present(hi)) call fail('a snapshot needs both lo and hi')
    box = c_box(three(lo, 1) - 1, three(hi, 1))
    if (present(lo)) options%box = c_loc(box)
    if (present(series)) then
      folder = c_text(series(:min(255, len(series))))
      options%series = c_loc(folder)
    end if
    if (present(time)) options%time = c_loc(time)
    options%every = three(every, 1)
    call bellows_snapshot(loop%handle, size(fields), fields, options)
  end subroutine

  subroutine emit(loop, line)
    class(bellows_loop), intent(in) :: loop
    character(*), intent(in) :: line
    call bellows_emit(loop%handle, c_text(line))
  end subroutine

  subroutine record(loop, name, number)
    class(bellows_loop), intent(in) :: loop
    character(*), intent(in) :: name
    real(c_double), intent(in) :: number
    call bellows_record(loop%handle, c_text(name), number)
  end subroutine

  function append_file(loop, name) result(path)
    class(bellows_loop), intent(in) :: loop
    character(*), intent(in) :: name
    character(path_length) :: path
    path = path_at(bellows_append_file(loop%handle, c_text(name)))
  end function

  function replace_file(loop, name) result(path)
    class(bellows_loop), intent(in) :: loop
    character(*), intent(in) :: name
    character(path_length) :: path
    path = path_at(bellows_replace_file(loop%handle, c_text(name)))
  end function

  subroutine allow_export(loop)
    class(bellows_loop), intent(in) :: loop
    call bellows_allow_export(loop%handle)
  end subroutine

end module

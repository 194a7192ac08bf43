! As idioms.c, with Fortran's units.
module idioms
  use bellows
  implicit none
  type(bellows_phase) :: work
  character(400) :: words
  integer :: iterations, text
  interface
    subroutine usleep(microseconds) bind(c)
      use iso_c_binding, only: c_int
      integer(c_int), value :: microseconds
    end subroutine
  end interface
contains
  logical function has(word)
    character(*), intent(in) :: word
    has = index(words, ' '//word//' ') > 0
  end function

  character(20) function named(stem, n)
    character(*), intent(in) :: stem
    integer, intent(in) :: n
    write (named, '(a,i0)') stem, n
  end function

  subroutine put(name, status, position, n)
    character(*), intent(in) :: name, status, position
    integer, intent(in) :: n
    integer :: unit
    open (newunit=unit, file=name, status=status, position=position)
    write (unit, '(i0)') n
    close (unit)
  end subroutine

  subroutine compute(t)
    type(bellows_tile), intent(in) :: t
    if (t%lo(1) > 33 .or. t%hi(1) < 33) return
    if (has('slow')) call usleep(4000)
    if (.not. has('station')) return
    call put('station.log', 'unknown', 'append', int(t%step))
    write (14, '(i0)') t%step
  end subroutine

  subroutine end_iteration(n)
    integer, intent(in) :: n
    logical :: is_open
    ! Some records are larger than the library's buffer.
    if (has('rows')) write (12) spread(n, 1, merge(40000, 700, mod(n, 8) == 0))
    if (has('stream')) write (16) n
    if (has('unopened')) write (77, *) n
    if (has('dots')) write (17, '(i0,a)', advance='no') n, ' '
    if (has('once') .and. n == 1) open (18, file='once.log', status='replace')
    if (has('once')) write (18, *) n
    if (has('special') .and. n == 1) open (21, file='special.log', decimal='comma')
    if (has('special')) write (21, *) n
    if (has('later') .and. n == 1) open (29, file='later.log')
    if (has('later') .and. mod(n, 10) == 0) write (29, *) n
    if (has('parts')) then
      if (mod(n, 100) == 1) open (28, file=named('part', n/100), position='append')
      write (28, *) n
      if (mod(n, 100) == 0) close (28)
    end if
    if (has('ended')) then
      write (31, *) n
      endfile (31)
      backspace (31)
    end if
    if (has('back')) write (30, *) n
    if (has('back')) backspace (30)
    if (has('rewound')) rewind (19)
    if (has('rewound')) write (19, '(i0)') n, -n
    if (has('lazy') .and. mod(n, 25) == 1) then
      inquire (20, opened=is_open)
      if (.not. is_open) open (20, file='lazy.log')
      write (20, *) n
    end if
    if (mod(n, 3) /= 0) return
    if (has('dump')) call put('dump', 'unknown', 'asis', n)
    if (has('series')) call put(named('series', n), 'new', 'asis', n)
    if (has('rolling')) call put(named('rolling', n), 'replace', 'asis', n)
    if (has('rolling') .and. n > 3) open (22, file=named('rolling', n - 3), status='old')
    if (has('rolling') .and. n > 3) close (22, status='delete')
  end subroutine

  !> Most iterations write nothing to these.
  subroutine tend_rare_logs(n)
    integer, intent(in) :: n
    logical :: is_open
    if (has('yearly')) write (33, *) n
    if (has('yearly') .and. mod(n, 10) == 0) then
      close (33)
      open (33, file=named('year', n/10), status='replace')
    end if
    if (has('restart') .and. n == 1) open (34, file='restart', form='unformatted')
    if (has('restart') .and. mod(n, 20) == 5) rewind (34)
    if (has('restart') .and. mod(n, 20) == 5) write (34) n
    if (has('state') .and. n == 1) open (36, file='state')
    if (has('state') .and. mod(n, 20) == 5) write (36, *) n
    if (has('state') .and. mod(n, 20) == 5) rewind (36)
    if (index(words, ' rare-') == 0) return
    inquire (32, opened=is_open)
    if (merge(.not. is_open, n == 1 .and. .not. is_open, has('rare-lazy'))) open (32, file='rare.log')
    if (mod(n, 10) == 0) write (32, *) n
    if (has('rare-flushed')) then
      flush (32)
    else
      endfile (32)
      backspace (32)
    end if
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    integer :: n, half
    n = int(loop%iteration) + 1
    if (has('framed')) write (35) n
    if (has('shot')) open (15, file=named('shot', n), access='stream')
    if (has('deck')) open (23, file='notes', action='read')
    if (has('staged')) open (24, file='staged.tmp', access='sequential', position='rewind')
    do half = 0, 1
      if (has('deck')) read (23, *)
      if (has('text')) write (text, *) 'before', n, half
      call loop%run(work)
      if (has('shot')) write (15) n, half
      if (has('table')) write (13, rec=2*n + half) n
      if (has('appended')) call put('appended.log', 'unknown', 'append', 2*n + half)
    end do
    if (has('deck')) close (23)
    if (has('shot')) close (15)
    if (has('staged')) then
      write (24, '(i0)') merge(-n, n, has('negated'))
      close (24)
      call rename('staged.tmp', named('staged', n))
      call put('turned.log', 'unknown', 'append', n)
      if (mod(n, 7) == 0) call rename('turned.log', named('turned-', n))
    end if
    if (has('result') .and. n == iterations) then
      open (25, file='result')
      write (25, '(i0)') merge(-n, n, has('negated'))
      write (25, '(a)') 'end'
      close (25)
    end if
    call tend_rare_logs(n)
    if (has('framed')) write (35) -n
    call end_iteration(n)
    iterate = n < iterations
  end function
end module

program main
  use idioms
  implicit none
  type(bellows_program) :: p
  type(bellows_field) :: u
  call get_command_argument(1, words)
  read (words, *) iterations
  call get_command(words)
  if (has('text')) open (newunit=text, file='text.log')
  if (has('text')) write (text, '(a)') 'heading'
  if (has('rows')) open (12, file='rows.bin', form='unformatted', status='replace')
  if (has('table')) open (13, file='table', access='direct', recl=4)
  if (has('station')) open (14, file='station-gauge.log')
  if (has('stream')) open (16, file='stream.bin', access='stream', status='replace')
  if (has('dots')) open (17, file='dots.log')
  if (has('ended')) open (31, file='ended.log')
  if (has('rare-appended')) open (32, file='rare.log', position='append')
  if (has('yearly')) open (33, file='year0', status=merge('unknown', 'replace', has('bare')))
  if (has('framed')) open (35, file='framed', form='unformatted')
  if (has('back')) open (30, file='back.log', status='replace')
  if (has('rewound')) open (19, file='rewound')
  if (has('deck')) open (23, file='notes', action='read')
  if (has('deck')) close (23)
  p = bellows_program([64])
  u = p%field('u', 0d0)
  if (has('sums')) work = p%phase('work', compute, updates=[u], reduces=[p%sum()])
  if (.not. has('sums')) work = p%phase('work', compute, updates=[u])
  call p%run(iterate)
end program

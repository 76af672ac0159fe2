! Freewheel's Fortran module: a certified solver for sparse linear systems. Compile it with your program, and link with
! -lfreewheel. It follows freewheel.h, where each field is described. Rows, columns and entries count from 1.
module freewheel
  use, intrinsic :: iso_c_binding
  implicit none
  private

  integer(c_int), parameter, public :: FREEWHEEL_OK = 0, FREEWHEEL_FAILED = 1, FREEWHEEL_BAD_INPUT = 2, &
                                       FREEWHEEL_NOT_CERTIFIED = 3
  integer(c_int), parameter, public :: FREEWHEEL_NORM_TWO = 0, FREEWHEEL_NORM_MAX = 1
  integer(c_int), parameter, public :: FREEWHEEL_ROUTE_ANY = 0, FREEWHEEL_ROUTE_DIRECT = 1, FREEWHEEL_ROUTE_MULTIGRID = 2
  integer(c_int), parameter, public :: FREEWHEEL_CERTIFIED = 1, FREEWHEEL_ROUNDING = 2, FREEWHEEL_STALLED = 3, &
                                       FREEWHEEL_STOPPED = 4, FREEWHEEL_NO_ERROR_BOUND = 5

  ! For the options that are off by default, see crates/c/src/options.rs.
  type, bind(c), public :: freewheel_options
    real(c_double) :: rtol = 0, atol = 0, reduction = 0, max_error = 0, max_change = 0, time_limit_s = 0
    integer(c_int) :: norm = FREEWHEEL_NORM_TWO, route = FREEWHEEL_ROUTE_ANY
    type(c_funptr) :: monitor = c_null_funptr
    type(c_ptr) :: context = c_null_ptr
  end type

  type, bind(c), public :: freewheel_certificate
    integer(c_int) :: verdict = 0, route = 0
    integer(c_int64_t) :: steps = 0
    real(c_double) :: absolute_residual = 0, relative_residual = 0, rounding_bound = 0, error_bound = 0
    real(c_double) :: starting_residual = 0, rhs_norm = 0, budget_error = 0, worst_residual = 0
    integer(c_int64_t) :: worst_row = 0
    integer(c_int8_t) :: matrix_hash(32) = 0_c_int8_t, rhs_hash(32) = 0_c_int8_t, vector_hash(32) = 0_c_int8_t
  end type

  ! Each call sets `status`, and `message` says why one failed. Do not copy a solver: both copies would own its memory.
  type, public :: freewheel_solver
    character(:), allocatable :: message
    type(c_ptr), private :: handle = c_null_ptr
    integer, private :: rows = 0, entries = 0
  contains
    procedure :: init, set_values, solve, free
  end type

  interface
    integer(c_int) function freewheel_new(rows, starts, columns, values, base, solver) bind(c)
      import
      integer(c_int32_t), value :: rows, base
      integer(c_int32_t), intent(in) :: starts(*), columns(*)
      real(c_double), intent(in) :: values(*)
      type(c_ptr), intent(out) :: solver
    end function

    integer(c_int) function freewheel_set_values(solver, values) bind(c)
      import
      type(c_ptr), value :: solver
      real(c_double), intent(in) :: values(*)
    end function

    integer(c_int) function freewheel_solve(solver, b, x, options, certificate) bind(c)
      import
      type(c_ptr), value :: solver
      real(c_double), intent(in) :: b(*)
      real(c_double), intent(inout) :: x(*)
      type(freewheel_options), intent(in), optional :: options
      type(freewheel_certificate), intent(inout), optional :: certificate
    end function

    subroutine freewheel_free(solver) bind(c)
      import
      type(c_ptr), value :: solver
    end subroutine

    type(c_ptr) function freewheel_message() bind(c)
      import
    end function

    integer(c_size_t) function strlen(text) bind(c)
      import
      type(c_ptr), value :: text
    end function
  end interface

contains

  ! Takes a square matrix in compressed sparse rows, which it copies: row i has the entries starts(i):starts(i + 1) - 1.
  subroutine init(self, starts, columns, values, status)
    class(freewheel_solver), intent(inout) :: self
    integer(c_int32_t), intent(in) :: starts(:), columns(:)
    real(c_double), intent(in) :: values(:)
    integer, intent(out) :: status

    call self%free()
    if (.not. fits(self, size(starts) > 0, 'starts is empty', status)) return
    self%rows = size(starts) - 1
    self%entries = starts(size(starts)) - 1
    if (.not. fits(self, min(size(columns), size(values)) >= self%entries, 'columns or values is too short', status)) return
    call take(self, freewheel_new(self%rows, starts, columns, values, 1, self%handle), status)
  end subroutine

  ! Replaces the matrix's values, given in the same order as before.
  subroutine set_values(self, values, status)
    class(freewheel_solver), intent(inout) :: self
    real(c_double), intent(in) :: values(:)
    integer, intent(out) :: status

    if (.not. fits(self, size(values) >= self%entries, 'values is too short', status)) return
    call take(self, freewheel_set_values(self%handle, values), status)
  end subroutine

  ! Solves A x = b, from the guess in x.
  subroutine solve(self, b, x, status, options, certificate)
    class(freewheel_solver), intent(inout) :: self
    real(c_double), intent(in) :: b(:)
    real(c_double), intent(inout) :: x(:)
    integer, intent(out) :: status
    type(freewheel_options), intent(in), optional :: options
    type(freewheel_certificate), intent(out), optional :: certificate

    if (.not. fits(self, size(b) == self%rows .and. size(x) == self%rows, 'b and x need a value for each row', status)) return
    call take(self, freewheel_solve(self%handle, b, x, options, certificate), status)
    if (present(certificate)) certificate%worst_row = certificate%worst_row + 1
  end subroutine

  subroutine free(self)
    class(freewheel_solver), intent(inout) :: self

    call freewheel_free(self%handle)
    self%handle = c_null_ptr
  end subroutine

  ! Fortran knows the lengths of its arrays, so they are checked here.
  logical function fits(self, holds, complaint, status)
    class(freewheel_solver), intent(inout) :: self
    logical, intent(in) :: holds
    character(*), intent(in) :: complaint
    integer, intent(out) :: status

    fits = holds
    status = merge(FREEWHEEL_OK, FREEWHEEL_BAD_INPUT, holds)
    if (.not. holds) self%message = complaint
  end function

  ! Takes what a call to the library returned.
  subroutine take(self, returned, status)
    class(freewheel_solver), intent(inout) :: self
    integer(c_int), intent(in) :: returned
    integer, intent(out) :: status
    character(kind=c_char), pointer :: letters(:)

    status = returned
    self%message = ''
    if (status == FREEWHEEL_OK) return
    call c_f_pointer(freewheel_message(), letters, [strlen(freewheel_message())])
    self%message = transfer(letters, repeat(' ', size(letters)))
  end subroutine
end module

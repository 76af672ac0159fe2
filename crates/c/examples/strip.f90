! Heads along a strip of aquifer between two rivers, for two rates of recharge and then for better ground.
!
!     gfortran ../fortran/freewheel.f90 strip.f90 -L LIBRARY -lfreewheel -Wl,-rpath,LIBRARY -o strip
program strip
  use, intrinsic :: iso_fortran_env, only: real64
  use freewheel
  implicit none

  integer, parameter :: cells = 4999
  integer :: starts(cells + 1), columns(3 * cells - 2), status
  real(real64) :: values(3 * cells - 2), heads(cells) = 0
  type(freewheel_solver) :: solver

  call assemble(100d0)
  call solver%init(starts, columns, values, status)
  if (status /= FREEWHEEL_OK) error stop solver%message
  call solve(1d-4)
  call solve(2d-4)

  call assemble(400d0)
  call solver%set_values(values, status)
  if (status /= FREEWHEEL_OK) error stop solver%message
  call solve(1.6d-4)
  call solver%free()

contains

  subroutine assemble(conductance)
    real(real64), intent(in) :: conductance
    integer :: i, j, entry

    entry = 1
    do i = 1, cells
      starts(i) = entry
      do j = max(i - 1, 1), min(i + 1, cells)
        columns(entry) = j
        values(entry) = merge(2 * conductance, -conductance, j == i)
        entry = entry + 1
      end do
    end do
    starts(cells + 1) = entry
  end subroutine

  subroutine solve(rate)
    real(real64), intent(in) :: rate
    type(freewheel_certificate) :: certificate

    ! The last heads are the guess.
    call solver%solve(spread(rate, 1, cells), heads, status, freewheel_options(max_error=1d-5), certificate)
    if (status /= FREEWHEEL_OK) error stop solver%message
    print '(a, f0.4, a, es7.1)', 'the highest head is ', maxval(heads), ', and none is out by more than ', &
      certificate%error_bound
  end subroutine
end program

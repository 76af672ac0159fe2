// Freewheel's C interface: a certified solver for sparse linear systems. Link with -lfreewheel.
// Generated from crates/c/src: do not edit. docs/library.md is the guide.

#ifndef FREEWHEEL_H
#define FREEWHEEL_H

#include <stdint.h>

// Values of `verdict`. The tolerance is met, rounding included.
#define FREEWHEEL_CERTIFIED 1

// The tolerance is finer than float64 can prove.
#define FREEWHEEL_ROUNDING 2

// No route made any more progress.
#define FREEWHEEL_STALLED 3

// The monitor or the time limit ended the solve.
#define FREEWHEEL_STOPPED 4

// `max_error` cannot be proved of this matrix.
#define FREEWHEEL_NO_ERROR_BOUND 5

// Values of `norm`.
#define FREEWHEEL_NORM_TWO 0

#define FREEWHEEL_NORM_MAX 1

// Values of `route`. In a certificate, the first says that the guess needed no route.
#define FREEWHEEL_ROUTE_ANY 0

#define FREEWHEEL_ROUTE_DIRECT 1

#define FREEWHEEL_ROUTE_MULTIGRID 2

// What every call that can fail returns. The numbers are those of the `freewheel` command's exit status.
typedef enum freewheel_status {
  FREEWHEEL_OK = 0,
  // A fault in the library. The solver should be freed.
  FREEWHEEL_FAILED = 1,
  // An argument is wrong, and nothing was changed.
  FREEWHEEL_BAD_INPUT = 2,
  // The tolerance was not reached. `x` holds the best vector found, and the certificate says why.
  FREEWHEEL_NOT_CERTIFIED = 3,
} freewheel_status;

// A matrix, and whatever has been set up to solve it. Any thread may use it, but only one at a time.
typedef struct freewheel_solver freewheel_solver;

// Asks for `|b - A x| <= max(rtol |b|, atol, reduction |b - A x0|)`. A field that is 0 asks for nothing, and if all four
// tolerances are 0 then `rtol` is 1e-8. So start from `freewheel_options options = {0}`. What is relative must also hold
// with each row divided by its largest entry.
typedef struct freewheel_options {
  double rtol;
  double atol;
  double reduction;
  // Also prove that no unknown is further than this from the exact solution. It needs an H-matrix.
  double max_error;
  // Also go on until a step changes no unknown by more than this. That proves nothing.
  double max_change;
  double time_limit_s;
  int norm;
  int route;
  // Called after every step with `context` and an estimate of `|b - A x|`. It returns 0 to go on.
  int (*monitor)(void *context, int steps, double residual);
  void *context;
} freewheel_options;

// The residual of the vector that a solve left in `x`. It is a certificate only if `verdict` is `FREEWHEEL_CERTIFIED`.
typedef struct freewheel_certificate {
  int verdict;
  int route;
  int64_t steps;
  // `|b - A x|` in the 2-norm, and that over `|b|` unless `b` is 0.
  double absolute_residual;
  double relative_residual;
  // How far the exact absolute residual, or one computed in float64 in any order, can be from ours.
  double rounding_bound;
  // No unknown is further than this from the exact solution. It is infinite unless `max_error` was certified.
  double error_bound;
  // If a `reduction` was certified, the least that `|b - A x0|` can be. Otherwise 0.
  double starting_residual;
  double rhs_norm;
  // The sum of the rows' residuals: in a groundwater model, the error of the water budget.
  double budget_error;
  // The largest of the rows' residuals, and its row, counted from 0.
  double worst_residual;
  int64_t worst_row;
  // BLAKE3 hashes of `A`, `b` and `x`.
  uint8_t matrix_hash[32];
  uint8_t rhs_hash[32];
  uint8_t vector_hash[32];
} freewheel_certificate;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Makes a solver for a square matrix in compressed sparse rows, which it copies. On failure `*solver` is NULL.
//
// `starts` has `rows + 1` values, and says where each row begins in `columns` and `values`. `base` is the number of the
// first row, column and entry: 0 in C, and 1 in Fortran. A row's entries may come in any order, but not twice.
enum freewheel_status freewheel_new(int32_t rows,
                                    const int32_t *starts,
                                    const int32_t *columns,
                                    const double *values,
                                    int32_t base,
                                    struct freewheel_solver **solver);

// Replaces the matrix's values, given in the same order as before. The set-up is kept for as long as that pays.
enum freewheel_status freewheel_set_values(struct freewheel_solver *solver, const double *values);

// Solves `A x = b`, from the guess in `x`. The two vectors must not overlap. `options` and `certificate` may be NULL.
enum freewheel_status freewheel_solve(struct freewheel_solver *solver,
                                      const double *b,
                                      double *x,
                                      const struct freewheel_options *options,
                                      struct freewheel_certificate *certificate);

// Frees a solver. NULL is allowed.
void freewheel_free(struct freewheel_solver *solver);

// Says why this thread's last failed call failed. The text lasts until another of its calls fails.
const char *freewheel_message(void);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* FREEWHEEL_H */

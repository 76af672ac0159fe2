// Freewheel as a PETSc Krylov method. A program that calls KSPSetFromOptions takes it with no change to its code:
//
//     flags="$(pkg-config --cflags --libs petsc) -I INCLUDE -L LIBRARY -lfreewheel -Wl,-rpath,LIBRARY"
//     mpicc -shared -fPIC freewheel_petsc.c $flags -o libfreewheel_petsc.so
//     ./program -dll_append ./libfreewheel_petsc.so -ksp_type freewheel
//
// The system is gathered on the first rank and solved there. A solve has converged only if it is certified to -ksp_rtol or
// -ksp_atol, in the 2-norm of the true residual. -ksp_rtol must hold of the equilibrated residual too.

#include <float.h>
#include <petsc/private/kspimpl.h>
#include <petsc/private/pcimpl.h>

#include "freewheel.h"

#if defined(PETSC_USE_COMPLEX) || !defined(PETSC_USE_REAL_DOUBLE)
#error "Freewheel needs a PETSc of real numbers in double precision"
#endif

#if PETSC_VERSION_GE(3, 23, 0)
typedef PetscOptionItems OptionItems;
#else
typedef PetscOptionItems *OptionItems;
#endif
#define HAS_DIAGONAL_SCALE PETSC_VERSION_LT(3, 26, 0)

// What the first rank tells the others of a call.
typedef struct {
    freewheel_status status;
    freewheel_certificate certificate;
    char message[512];
} Outcome;

typedef struct {
    // These three are on the first rank only.
    freewheel_solver *solver;
    int32_t *starts, *columns;
    // The whole vectors, which are empty on the other ranks.
    VecScatter gather;
    Vec b, x;
    PetscReal max_error;
    Outcome outcome;
} Freewheel;

static PetscBool is_first_rank(KSP ksp) {
    PetscMPIInt rank;
    MPI_Comm_rank(PetscObjectComm((PetscObject)ksp), &rank);
    return rank == 0 ? PETSC_TRUE : PETSC_FALSE;
}

// Hands the first rank's outcome to all, so that they fail together if it has. Bad values are no failure, but a reason.
static PetscErrorCode share_outcome(KSP ksp) {
    Outcome *outcome = &((Freewheel *)ksp->data)->outcome;
    MPI_Comm comm = PetscObjectComm((PetscObject)ksp);

    PetscFunctionBegin;
    PetscCall(PetscStrncpy(outcome->message, outcome->status ? freewheel_message() : "", sizeof outcome->message));
    PetscCallMPI(MPI_Bcast(outcome, sizeof *outcome, MPI_BYTE, 0, comm));
    PetscCheck(outcome->status != FREEWHEEL_FAILED, comm, PETSC_ERR_LIB, "Freewheel: %s", outcome->message);
    PetscFunctionReturn(0);
}

// Gives the solver a sequential matrix: only its values if the pattern is as it was, which keeps the set-up.
static PetscErrorCode hand_over(Freewheel *self, Mat whole) {
    const PetscInt *starts, *columns;
    const PetscScalar *values;
    PetscInt rows;
    PetscBool is_done, is_same = self->solver ? PETSC_TRUE : PETSC_FALSE;

    PetscFunctionBegin;
    PetscCall(MatGetRowIJ(whole, 0, PETSC_FALSE, PETSC_FALSE, &rows, &starts, &columns, &is_done));
    PetscCheck(is_done && starts[rows] <= INT32_MAX, PETSC_COMM_SELF, PETSC_ERR_SUP, "The matrix is too large for one rank");
    PetscCall(MatSeqAIJGetArrayRead(whole, &values));
    for (PetscInt i = 0; is_same && i <= rows; i++) is_same = (PetscBool)(self->starts[i] == starts[i]);
    for (PetscInt k = 0; is_same && k < starts[rows]; k++) is_same = (PetscBool)(self->columns[k] == columns[k]);
    if (is_same) {
        self->outcome.status = freewheel_set_values(self->solver, values);
    } else {
        freewheel_free(self->solver);
        self->solver = NULL;
        PetscCall(PetscFree2(self->starts, self->columns));
        PetscCall(PetscMalloc2(rows + 1, &self->starts, starts[rows], &self->columns));
        for (PetscInt i = 0; i <= rows; i++) self->starts[i] = (int32_t)starts[i];
        for (PetscInt k = 0; k < starts[rows]; k++) self->columns[k] = (int32_t)columns[k];
        self->outcome.status = freewheel_new((int32_t)rows, self->starts, self->columns, values, 0, &self->solver);
    }
    PetscCall(MatSeqAIJRestoreArrayRead(whole, &values));
    PetscCall(MatRestoreRowIJ(whole, 0, PETSC_FALSE, PETSC_FALSE, &rows, &starts, &columns, &is_done));
    PetscFunctionReturn(0);
}

// Gathers the operator, for every solve: its state does not move when what it wraps changes, or its arrays are refilled.
static PetscErrorCode gather_matrix(KSP ksp) {
    Freewheel *self = ksp->data;
    Mat given, sparse, *whole;
    PetscInt rows;
    IS all;

    PetscFunctionBegin;
    PetscCall(KSPGetOperators(ksp, &given, NULL));
    PetscCall(MatConvert(given, MATAIJ, MAT_INITIAL_MATRIX, &sparse));
    PetscCall(MatGetSize(sparse, &rows, NULL));
    PetscCall(ISCreateStride(PETSC_COMM_SELF, is_first_rank(ksp) ? rows : 0, 0, 1, &all));
    PetscCall(MatCreateSubMatrices(sparse, 1, &all, &all, MAT_INITIAL_MATRIX, &whole));
    PetscCall(MatDestroy(&sparse));
    if (is_first_rank(ksp)) {
        Mat transposed = NULL;
        if (ksp->transpose_solve) PetscCall(MatTranspose(whole[0], MAT_INITIAL_MATRIX, &transposed));
        PetscCall(hand_over(self, transposed ? transposed : whole[0]));
        PetscCall(MatDestroy(&transposed));
    }
    PetscCall(MatDestroySubMatrices(1, &whole));
    PetscCall(ISDestroy(&all));
    PetscCall(share_outcome(ksp));
    PetscFunctionReturn(0);
}

static PetscErrorCode move(VecScatter gather, Vec from, Vec to, ScatterMode mode) {
    PetscFunctionBegin;
    PetscCall(VecScatterBegin(gather, from, to, INSERT_VALUES, mode));
    PetscCall(VecScatterEnd(gather, from, to, INSERT_VALUES, mode));
    PetscFunctionReturn(0);
}

static int is_out_of_steps(void *ksp, int steps, double residual) {
    (void)residual;
    return ((KSP)ksp)->its + steps >= ((KSP)ksp)->max_it;
}

// Improves the KSP's solution, which is the guess.
static PetscErrorCode improve(KSP ksp) {
    Freewheel *self = ksp->data;
    // Freewheel would take two tolerances of 0 for a request to use its default.
    freewheel_options options = {.rtol = ksp->rtol, .atol = PetscMax(ksp->abstol, DBL_MIN), .max_error = self->max_error,
                                 .monitor = is_out_of_steps, .context = ksp};

    PetscFunctionBegin;
    PetscCall(move(self->gather, ksp->vec_sol, self->x, SCATTER_FORWARD));
    if (is_first_rank(ksp)) {
        const PetscScalar *b;
        PetscScalar *x;
        PetscCall(VecGetArrayRead(self->b, &b));
        PetscCall(VecGetArray(self->x, &x));
        self->outcome.status = freewheel_solve(self->solver, b, x, &options, &self->outcome.certificate);
        PetscCall(VecRestoreArray(self->x, &x));
        PetscCall(VecRestoreArrayRead(self->b, &b));
    }
    PetscCall(share_outcome(ksp));
    PetscCall(move(self->gather, self->x, ksp->vec_sol, SCATTER_REVERSE));
    ksp->its += (PetscInt)self->outcome.certificate.steps;
    PetscFunctionReturn(0);
}

// The certificate is of the entries that PETSc handed over. An operator's own product may know more, such as a shift.
static PetscErrorCode check_by_the_operator(KSP ksp, Mat given) {
    Outcome *outcome = &((Freewheel *)ksp->data)->outcome;
    PetscBool can_multiply;
    PetscReal norm, allowed = PetscMax(ksp->rtol * outcome->certificate.rhs_norm, PetscMax(ksp->abstol, DBL_MIN));
    Vec residual;

    PetscFunctionBegin;
    PetscCall(MatHasOperation(given, ksp->transpose_solve ? MATOP_MULT_TRANSPOSE : MATOP_MULT, &can_multiply));
    if (!can_multiply) PetscFunctionReturn(0);
    PetscCall(VecDuplicate(ksp->vec_rhs, &residual));
    PetscCall(KSP_MatMult(ksp, given, ksp->vec_sol, residual));
    PetscCall(VecAXPY(residual, -1, ksp->vec_rhs));
    // In units of what is allowed, so that the squares neither overflow nor vanish.
    PetscCall(VecScale(residual, 1 / allowed));
    PetscCall(VecNorm(residual, NORM_2, &norm));
    PetscCall(VecDestroy(&residual));
    if (!(norm <= 1 + outcome->certificate.rounding_bound / allowed)) {
        outcome->status = FREEWHEEL_NOT_CERTIFIED;
        ksp->rnorm = norm * allowed;
        PetscCall(PetscStrncpy(outcome->message, "the operator's own product disagrees with its entries; assemble it as AIJ",
                               sizeof outcome->message));
    }
    PetscFunctionReturn(0);
}

static PetscErrorCode solve(KSP ksp) {
    Freewheel *self = ksp->data;
    const freewheel_certificate *certificate = &self->outcome.certificate;
    Mat given;
    MatNullSpace null_space;

    PetscFunctionBegin;
#if HAS_DIAGONAL_SCALE
    PetscCheck(!ksp->dscale, PetscObjectComm((PetscObject)ksp), PETSC_ERR_SUP,
               "Freewheel certifies the system as it is given, and needs no scaling; leave out KSPSetDiagonalScale");
#endif
    // One that was chosen after the set-up is still in place. Eisenstat's has changed the operator and both vectors by now.
    PetscCheck(!ksp->pc->ops->presolve, PetscObjectComm((PetscObject)ksp), PETSC_ERR_SUP,
               "Freewheel certifies the system as it is given, and this preconditioner changes it; use -pc_type none");
    // PETSc fills the guess with infinities if its preconditioner has failed, though we do not use that.
    if (ksp->reason == KSP_DIVERGED_PC_FAILED) PetscCall(VecSet(ksp->vec_sol, 0));
    self->outcome = (Outcome){0};
    ksp->its = 0;
    PetscCall(gather_matrix(ksp));
    if (!self->gather) {
        PetscCall(VecScatterCreateToZero(ksp->vec_rhs, &self->gather, &self->b));
        PetscCall(VecDuplicate(self->b, &self->x));
    }
    PetscCall(move(self->gather, ksp->vec_rhs, self->b, SCATTER_FORWARD));
    if (self->outcome.status == FREEWHEEL_OK) PetscCall(improve(ksp));

    // PETSc's methods return the solution that has no part in the null space. That vector needs its own certificate.
    PetscCall(KSPGetOperators(ksp, &given, NULL));
    PetscCall(ksp->transpose_solve ? MatGetTransposeNullSpace(given, &null_space) : MatGetNullSpace(given, &null_space));
    if (null_space && self->outcome.status == FREEWHEEL_OK) {
        PetscCall(MatNullSpaceRemove(null_space, ksp->vec_sol));
        PetscCall(improve(ksp));
    }

    ksp->rnorm = certificate->absolute_residual;
    if (self->outcome.status == FREEWHEEL_OK) PetscCall(check_by_the_operator(ksp, given));
    if (self->outcome.status == FREEWHEEL_BAD_INPUT) {
        PetscCall(VecNorm(ksp->vec_rhs, NORM_2, &ksp->rnorm));
        ksp->reason = PetscIsInfOrNanReal(ksp->rnorm) ? KSP_DIVERGED_NANORINF : KSP_DIVERGED_BREAKDOWN;
    } else if (self->outcome.status == FREEWHEEL_OK) {
        ksp->reason = ksp->rtol * certificate->rhs_norm >= ksp->abstol ? KSP_CONVERGED_RTOL : KSP_CONVERGED_ATOL;
    } else {
        ksp->reason = certificate->verdict == FREEWHEEL_STOPPED ? KSP_DIVERGED_ITS : KSP_DIVERGED_BREAKDOWN;
    }
    PetscCall(KSPLogResidualHistory(ksp, ksp->rnorm));
    PetscCall(KSPMonitor(ksp, ksp->its, ksp->rnorm));
    PetscFunctionReturn(0);
}

static PetscErrorCode view(KSP ksp, PetscViewer viewer) {
    const Outcome *outcome = &((Freewheel *)ksp->data)->outcome;
    const freewheel_certificate *certificate = &outcome->certificate;
    PetscBool is_text;

    PetscFunctionBegin;
    PetscCall(PetscObjectTypeCompare((PetscObject)viewer, PETSCVIEWERASCII, &is_text));
    if (!is_text || !(certificate->verdict || outcome->status)) PetscFunctionReturn(0);
    PetscCall(PetscViewerASCIIPrintf(viewer, "  %s\n", outcome->status ? outcome->message : "certified"));
    PetscCall(PetscViewerASCIIPrintf(viewer, "  residual=%g, bound on its rounding=%g, bound on the error=%g\n",
                                     certificate->absolute_residual, certificate->rounding_bound, certificate->error_bound));
    PetscFunctionReturn(0);
}

static PetscErrorCode set_from_options(KSP ksp, OptionItems PetscOptionsObject) {
    Freewheel *self = ksp->data;

    PetscFunctionBegin;
    PetscOptionsHeadBegin(PetscOptionsObject, "Freewheel's options");
    // Off by default: see `JobRequest::max_error` in crates/wire/src/json/request.rs.
    PetscCall(PetscOptionsReal("-ksp_freewheel_max_error", "Also prove that no unknown is further than this from the solution",
                               NULL, self->max_error, &self->max_error, NULL));
    PetscOptionsHeadEnd();
    PetscFunctionReturn(0);
}

// A preconditioner *sleeps* until the program itself uses it, and meanwhile PETSc finds nothing in it to set up. Its own routines
// are kept in a spare one, which is attached to it under this name and freed with it.
#define SPARE "freewheel_spare"

// Those that a sleeping preconditioner keeps.
static struct _PCOps housekeeping(struct _PCOps routines, struct _PCOps from) {
    routines.destroy = from.destroy, routines.reset = from.reset;
    routines.view = from.view, routines.setfromoptions = from.setfromoptions;
    return routines;
}

static PetscErrorCode wake(PC pc) {
    PC spare;

    PetscFunctionBegin;
    PetscCall(PetscObjectQuery((PetscObject)pc, SPARE, (PetscObject *)&spare));
    *pc->ops = housekeeping(*spare->ops, *pc->ops);
    pc->setupcalled = 0;
    PetscCall(PCSetUp(pc));
    PetscFunctionReturn(0);
}

static PetscErrorCode wake_to_apply(PC pc, Vec x, Vec y) {
    PetscFunctionBegin;
    PetscCall(wake(pc));
    PetscCall(PCApply(pc, x, y));
    PetscFunctionReturn(0);
}

static PetscErrorCode wake_to_apply_transpose(PC pc, Vec x, Vec y) {
    PetscFunctionBegin;
    PetscCall(wake(pc));
    PetscCall(PCApplyTranspose(pc, x, y));
    PetscFunctionReturn(0);
}

static PetscErrorCode wake_to_apply_left(PC pc, Vec x, Vec y) {
    PetscFunctionBegin;
    PetscCall(wake(pc));
    PetscCall(PCApplySymmetricLeft(pc, x, y));
    PetscFunctionReturn(0);
}

static PetscErrorCode wake_to_apply_right(PC pc, Vec x, Vec y) {
    PetscFunctionBegin;
    PetscCall(wake(pc));
    PetscCall(PCApplySymmetricRight(pc, x, y));
    PetscFunctionReturn(0);
}

static PetscErrorCode wake_for_factors(PC pc, Mat *factors) {
    PetscFunctionBegin;
    PetscCall(wake(pc));
    PetscCall(PCFactorGetMatrix(pc, factors));
    PetscFunctionReturn(0);
}

// One that has been set up is in use.
static PetscErrorCode put_to_sleep(PC pc) {
    struct _PCOps asleep = {.apply = wake_to_apply, .applysymmetricleft = wake_to_apply_left,
                            .applysymmetricright = wake_to_apply_right};
    PC spare;

    PetscFunctionBegin;
    if (pc->setupcalled || !pc->ops->setup) PetscFunctionReturn(0);
    if (pc->ops->applytranspose) asleep.applytranspose = wake_to_apply_transpose;
    if (pc->ops->getfactoredmatrix) asleep.getfactoredmatrix = wake_for_factors;
    PetscCall(PCCreate(PETSC_COMM_SELF, &spare));
    *spare->ops = housekeeping(*pc->ops, *spare->ops);
    *pc->ops = housekeeping(asleep, *pc->ops);
    PetscCall(PetscObjectCompose((PetscObject)pc, SPARE, (PetscObject)spare));
    PetscCall(PCDestroy(&spare));
    PetscFunctionReturn(0);
}

// Freewheel brings its own preconditioners, so PETSc need not set one up. But one that is made of inner solvers is,
// since a program may go on to fetch and tune those. Its blocks are then set up only if somebody applies it.
static PetscErrorCode set_up(KSP ksp) {
    PetscBool has_inner_solvers, is_by_blocks, has_blocks;
    PetscMPIInt ranks;
    Mat matrix;

    PetscFunctionBegin;
    PetscCall(PetscObjectTypeCompareAny((PetscObject)ksp->pc, &has_inner_solvers, PCBJACOBI, PCASM, PCGASM, PCFIELDSPLIT, PCMG,
                                        PCGAMG, PCCOMPOSITE, PCKSP, PCREDUNDANT, PCTELESCOPE, ""));
    // On several ranks block Jacobi may be the default even for a matrix that it cannot split.
    PetscCall(KSPGetOperators(ksp, NULL, &matrix));
    PetscCall(MatHasOperation(matrix, MATOP_GET_DIAGONAL_BLOCK, &has_blocks));
    PetscCall(PetscObjectTypeCompare((PetscObject)ksp->pc, PCBJACOBI, &is_by_blocks));
    PetscCallMPI(MPI_Comm_size(PetscObjectComm((PetscObject)ksp), &ranks));
    if (has_inner_solvers && (!is_by_blocks || has_blocks || ranks == 1)) {
        // Block Jacobi names that routine only as it is set up.
        if (is_by_blocks) PetscCall(PCSetUp(ksp->pc));
        ksp->pc->ops->setuponblocks = NULL;
    } else if (ksp->pc->ops->presolve || ksp->pc->ops->postsolve || !((PetscObject)ksp->pc)->type_name) {
        PetscCall(PCSetType(ksp->pc, PCNONE));
    } else {
        PetscCall(put_to_sleep(ksp->pc));
    }
#if HAS_DIAGONAL_SCALE
    // We would certify another system.
    PetscCall(KSPSetDiagonalScale(ksp, PETSC_FALSE));
#endif
    PetscFunctionReturn(0);
}

static PetscErrorCode reset(KSP ksp) {
    Freewheel *self = ksp->data;

    PetscFunctionBegin;
    freewheel_free(self->solver);
    PetscCall(PetscFree2(self->starts, self->columns));
    PetscCall(VecScatterDestroy(&self->gather));
    PetscCall(VecDestroy(&self->b));
    PetscCall(VecDestroy(&self->x));
    *self = (Freewheel){.max_error = self->max_error};
    PetscFunctionReturn(0);
}

static PetscErrorCode destroy(KSP ksp) {
    PetscFunctionBegin;
    PetscCall(reset(ksp));
    PetscCall(PetscFree(ksp->data));
    PetscFunctionReturn(0);
}

static PetscErrorCode create(KSP ksp) {
    Freewheel *self;

    PetscFunctionBegin;
    PetscCall(PetscNew(&self));
    ksp->data = self;
    ksp->ops->setup = set_up;
    ksp->ops->solve = solve;
    ksp->ops->view = view;
    ksp->ops->setfromoptions = set_from_options;
    ksp->ops->reset = reset;
    ksp->ops->destroy = destroy;
    ksp->ops->buildsolution = KSPBuildSolutionDefault;
    ksp->ops->buildresidual = KSPBuildResidualDefault;
    // Whichever norm and side a program asks for, the certificate is the same.
    for (int norm = KSP_NORM_NONE; norm < KSP_NORM_MAX; norm++) {
        for (int side = PC_LEFT; side < PC_SIDE_MAX; side++) {
            PetscCall(KSPSetSupportedNorm(ksp, (KSPNormType)norm, (PCSide)side, 1 + (norm == KSP_NORM_UNPRECONDITIONED)));
        }
    }
    PetscFunctionReturn(0);
}

// PETSc finds this function by the name of the library's file.
PETSC_EXTERN PetscErrorCode PetscDLLibraryRegister_freewheel_petsc(void) {
    PetscFunctionBegin;
    PetscCall(KSPRegister("freewheel", create));
    PetscFunctionReturn(0);
}

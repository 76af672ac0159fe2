// Solves twice with an operator of some -kind, whose coefficients change in between. Prints each solve's reason, and its
// relative residual by the operator's own product, or for a mound its top.

#include <petscksp.h>

#define N 200

static Mat inner;
static char kind[32];

static PetscBool is(const char *name) { return (PetscBool)!strcmp(kind, name); }

static PetscErrorCode fill(PetscReal diagonal) {
    PetscInt first, end;
    PetscCall(MatGetOwnershipRange(inner, &first, &end));
    for (PetscInt i = first; i < end; i++) {
        PetscScalar s = is("stiff") ? 1e10 : is("empty") && i == 7 && diagonal < 3 ? 0 : 1;
        PetscInt columns[] = {i - 1, is("constrained") && i == N - 1 ? -1 : i, i + 1 < N ? i + 1 : -1};
        PetscScalar values[] = {-s, diagonal * s, -0.9 * s};
        // Silt, in metres and seconds, between two rows of the identity.
        for (int k = 0; is("mound") && k < 3; k++) values[k] = i % (N - 1) == 0 ? k == 1 : k == 1 ? 2e-9 : -1e-9;
        PetscCall(MatSetValues(inner, 1, &i, 3, columns, values, INSERT_VALUES));
    }
    PetscCall(MatAssemblyBegin(inner, MAT_FINAL_ASSEMBLY));
    return MatAssemblyEnd(inner, MAT_FINAL_ASSEMBLY);
}

static PetscErrorCode multiply(Mat shell, Vec x, Vec y) { return MatMult(inner, x, y); }

static PetscErrorCode entries(Mat shell, MatType type, MatReuse reuse, Mat *copy) {
    PetscCall(MatDuplicate(inner, MAT_COPY_VALUES, copy));
    return MatShift(*copy, 1);
}

int main(int argc, char **argv) {
    static PetscInt starts[N + 1], columns[N];
    static PetscScalar values[N];
    Mat A;
    Vec b, x, r;
    KSP ksp;

    PetscCall(PetscInitialize(&argc, &argv, NULL, NULL));
    MPI_Comm all = PETSC_COMM_WORLD;
    PetscCall(PetscOptionsGetString(NULL, NULL, "-kind", kind, sizeof kind, NULL));
    PetscCall(MatCreateAIJ(all, PETSC_DECIDE, PETSC_DECIDE, N, N, 3, NULL, 2, NULL, &inner));
    PetscCall(fill(2.01));
    A = inner;
    Mat blocks[] = {inner, NULL, NULL, inner}, terms[] = {inner, inner};
    if (is("nest")) PetscCall(MatCreateNest(all, 2, NULL, 2, NULL, blocks, &A));
    if (is("transpose")) PetscCall(MatCreateTranspose(inner, &A));
    if (is("normal")) PetscCall(MatCreateNormal(inner, &A));
    if (is("composite")) PetscCall(MatCreateComposite(all, 2, terms, &A));
    if (is("shell") || is("two-faced")) {
        PetscCall(MatCreateShell(all, PETSC_DECIDE, PETSC_DECIDE, N, N, NULL, &A));
        PetscCall(MatShellSetOperation(A, MATOP_MULT, (void (*)(void))multiply));
    }
    if (is("two-faced")) PetscCall(MatShellSetOperation(A, MATOP_CONVERT, (void (*)(void))entries));
    if (is("arrays")) {
        for (int i = 0; i < N; i++) starts[i + 1] = i + 1, columns[i] = i, values[i] = 2;
        PetscCall(MatCreateSeqAIJWithArrays(all, N, N, starts, columns, values, &A));
    }
    PetscCall(MatCreateVecs(A, &x, &b));
    PetscCall(VecDuplicate(b, &r));
    PetscCall(KSPCreate(all, &ksp));
    PetscCall(KSPSetFromOptions(ksp));
    for (int step = 0; step < 2; step++) {
        PetscReal residual, size, top;
        KSPConvergedReason reason;
        PetscCall(VecSet(b, 1));
        if (is("mound")) {
            PetscCall(VecSet(b, 1e-9));
            PetscCall(VecSetValues(b, 2, (PetscInt[]){0, N - 1}, (PetscScalar[]){120, 120}, INSERT_VALUES));
            PetscCall(VecSet(x, 120));
            PetscCall(KSPSetInitialGuessNonzero(ksp, PETSC_TRUE));
        }
        if (is("nan") && step == 0) PetscCall(VecSetValue(b, 0, NAN, INSERT_VALUES));
        PetscCall(VecAssemblyBegin(b));
        PetscCall(VecAssemblyEnd(b));
        PetscCall(KSPSetOperators(ksp, A, A));
        if (is("reconfigured")) PetscCall(KSPSetFromOptions(ksp));
        if (is("tuned")) {
            PC pc;
            KSP *blocks;
            PetscCall(KSPSetUp(ksp));
            PetscCall(KSPGetPC(ksp, &pc));
            PetscCall(PCBJacobiGetSubKSP(pc, NULL, NULL, &blocks));
            PetscCall(KSPSetType(blocks[0], KSPPREONLY));
        }
        PetscCall(KSPSolve(ksp, b, x));
        if (is("applied") || is("factored")) {
            PC pc;
            Mat factors = NULL;
            PetscCall(KSPGetPC(ksp, &pc));
            if (is("factored")) PetscCall(PCFactorGetMatrix(pc, &factors));
            PetscCall(factors ? MatSolve(factors, b, x) : PCApply(pc, b, x));
        }
        PetscCall(MatMult(A, x, r));
        PetscCall(VecAXPY(r, -1, b));
        PetscCall(VecNorm(r, NORM_2, &residual));
        PetscCall(VecNorm(b, NORM_2, &size));
        PetscCall(KSPGetConvergedReason(ksp, &reason));
        PetscCall(VecMax(x, NULL, &top));
        PetscCall(PetscPrintf(all, "%s %e\n", KSPConvergedReasons[reason], is("mound") ? top : residual / size));
        PetscCall(fill(3));
        for (int i = 0; i < N; i++) values[i] = 3;
    }
    return PetscFinalize();
}

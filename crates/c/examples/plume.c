// An ordinary PETSc program, which knows nothing of Freewheel: a plume that drifts and spreads on a square.
// It solves once, again with the same pattern and new values, and then the adjoint, and prints each true residual.
//
//     mpicc plume.c $(pkg-config --cflags --libs petsc) -o plume
//     mpiexec -n 3 ./plume -dll_append ./libfreewheel_petsc.so -ksp_type freewheel -ksp_rtol 1e-9

#include <petscdmda.h>
#include <petscksp.h>

static PetscErrorCode assemble(DM grid, Mat a, PetscReal drift) {
    DMDALocalInfo own;

    PetscFunctionBegin;
    PetscCall(DMDAGetLocalInfo(grid, &own));
    for (PetscInt j = own.ys; j < own.ys + own.ym; j++) {
        for (PetscInt i = own.xs; i < own.xs + own.xm; i++) {
            // PETSc leaves out a neighbour that is beyond the edge.
            MatStencil near[] = {{.i = i, .j = j}, {.i = i - 1, .j = j}, {.i = i + 1 < own.mx ? i + 1 : -1, .j = j},
                                 {.i = i, .j = j - 1}, {.i = i, .j = j + 1 < own.my ? j + 1 : -1}};
            PetscScalar values[] = {4 + drift, -1 - drift, -1, -1, -1};
            PetscCall(MatSetValuesStencil(a, 1, near, 5, near, values, INSERT_VALUES));
        }
    }
    PetscCall(MatAssemblyBegin(a, MAT_FINAL_ASSEMBLY));
    PetscCall(MatAssemblyEnd(a, MAT_FINAL_ASSEMBLY));
    PetscFunctionReturn(0);
}

static PetscErrorCode solve(KSP ksp, Mat a, Vec b, PetscBool is_adjoint) {
    Vec x, r;
    PetscReal residual, size;
    const char *reason;

    PetscFunctionBegin;
    PetscCall(MatCreateVecs(a, &x, &r));
    PetscCall(is_adjoint ? KSPSolveTranspose(ksp, b, x) : KSPSolve(ksp, b, x));
    PetscCall(is_adjoint ? MatMultTranspose(a, x, r) : MatMult(a, x, r));
    PetscCall(VecAXPY(r, -1, b));
    PetscCall(VecNorm(r, NORM_2, &residual));
    PetscCall(VecNorm(b, NORM_2, &size));
    PetscCall(KSPGetConvergedReasonString(ksp, &reason));
    PetscCall(PetscPrintf(PETSC_COMM_WORLD, "%s %.3e\n", reason, (double)(residual / size)));
    PetscCall(VecDestroy(&x));
    PetscCall(VecDestroy(&r));
    PetscFunctionReturn(0);
}

int main(int argc, char **argv) {
    DM grid;
    Mat a;
    Vec b;
    KSP ksp;

    PetscCall(PetscInitialize(&argc, &argv, NULL, NULL));
    PetscCall(DMDACreate2d(PETSC_COMM_WORLD, DM_BOUNDARY_NONE, DM_BOUNDARY_NONE, DMDA_STENCIL_STAR, 80, 80, PETSC_DECIDE,
                           PETSC_DECIDE, 1, 1, NULL, NULL, &grid));
    PetscCall(DMSetFromOptions(grid));
    PetscCall(DMSetUp(grid));
    PetscCall(DMCreateMatrix(grid, &a));
    PetscCall(DMCreateGlobalVector(grid, &b));
    PetscCall(VecSetRandom(b, NULL));
    PetscCall(KSPCreate(PETSC_COMM_WORLD, &ksp));
    PetscCall(KSPSetOperators(ksp, a, a));
    PetscCall(KSPSetFromOptions(ksp));

    PetscCall(assemble(grid, a, 0));
    PetscCall(solve(ksp, a, b, PETSC_FALSE));
    PetscCall(assemble(grid, a, 0.5));
    PetscCall(solve(ksp, a, b, PETSC_FALSE));
    PetscCall(solve(ksp, a, b, PETSC_TRUE));

    PetscCall(KSPDestroy(&ksp));
    PetscCall(VecDestroy(&b));
    PetscCall(MatDestroy(&a));
    PetscCall(DMDestroy(&grid));
    return PetscFinalize();
}

/* Any of PETSc's solvers, as a yardstick: petsc FOLDER [PETSC OPTIONS]
 *
 * The folder has the raw arrays `starts` and `columns` (int32), `values` and `b` (float64), and gets `x`. Each rank
 * takes a run of rows. The clock starts once the matrix is assembled.
 */
#include <fcntl.h>
#include <petscksp.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static int open_in(const char *folder, const char *name, int flags) {
    char path[PETSC_MAX_PATH_LEN];
    snprintf(path, sizeof path, "%s/%s", folder, name);
    int file = open(path, flags, 0644);
    if (file < 0) perror(path), exit(2);
    return file;
}

static void *mapped(const char *folder, const char *name, size_t *bytes) {
    struct stat about;
    int file = open_in(folder, name, O_RDONLY);
    fstat(file, &about);
    return mmap(0, *bytes = about.st_size, PROT_READ, MAP_PRIVATE, file, 0);
}

int main(int argc, char **argv) {
    PetscCall(PetscInitialize(&argc, &argv, 0, 0));
    size_t bytes;
    const PetscInt *starts = mapped(argv[1], "starts", &bytes), *columns = mapped(argv[1], "columns", &bytes);
    const PetscScalar *values = mapped(argv[1], "values", &bytes), *rhs = mapped(argv[1], "b", &bytes), *answer;
    PetscInt unknowns = bytes / sizeof *rhs, rows = PETSC_DECIDE, first = 0, *own_starts, iterations;
    PetscCall(PetscSplitOwnership(PETSC_COMM_WORLD, &rows, &unknowns));
    PetscCallMPI(MPI_Exscan(&rows, &first, 1, MPIU_INT, MPI_SUM, PETSC_COMM_WORLD));
    PetscCall(PetscMalloc1(rows + 1, &own_starts));
    for (PetscInt row = 0; row <= rows; row++) own_starts[row] = starts[first + row] - starts[first];

    Mat a;
    Vec b, x;
    KSP solver;
    PetscCall(MatCreateMPIAIJWithArrays(PETSC_COMM_WORLD, rows, rows, unknowns, unknowns, own_starts,
                                        columns + starts[first], values + starts[first], &a));
    PetscCall(VecCreateMPIWithArray(PETSC_COMM_WORLD, 1, rows, unknowns, rhs + first, &b));
    PetscCall(VecDuplicate(b, &x));
    PetscCall(KSPCreate(PETSC_COMM_WORLD, &solver));
    PetscCall(KSPSetOperators(solver, a, a));
    PetscCall(KSPSetFromOptions(solver));

    PetscCallMPI(MPI_Barrier(PETSC_COMM_WORLD));
    double began = MPI_Wtime();
    PetscCall(KSPSetUp(solver));
    double built = MPI_Wtime();
    PetscCall(KSPSolve(solver, b, x));
    PetscCall(KSPGetIterationNumber(solver, &iterations));
    PetscCall(PetscPrintf(PETSC_COMM_WORLD, "{\"setup_s\": %.3f, \"solve_s\": %.3f, \"iterations\": %d}\n",
                          built - began, MPI_Wtime() - built, (int)iterations));

    PetscCall(VecGetArrayRead(x, &answer));
    ssize_t length = rows * sizeof *answer;
    int failed = pwrite(open_in(argv[1], "x", O_WRONLY | O_CREAT), answer, length, first * sizeof *answer) != length;
    PetscCall(PetscFinalize());
    return failed;
}

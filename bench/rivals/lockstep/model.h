/* What the drivers share: the model's files, who owns which unknowns, and the report.
 *
 *   -model DIR -side N   the output of "freewheel gallery basin:side=N", or with side 0 that of "partition.py cut"
 *   -answer FILE         write x there, as .npy
 *   -bands B             cut each site into B bands of 8/B tiles; 8 gives strips
 *   -slow_share W        the work of a slow rank, relative to a fast one
 */
#include <fcntl.h>
#include <petscsys.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { DEPTH = 8, SITES = 3, PER_SITE = 8, RANKS = SITES * PER_SITE, NPY_HEADER = 128 };
static const double RTOL = 1e-8;

static int rank, ranks;
static PetscInt side, bands = 2; /* side is 0 for a system with no grid */
static PetscReal slow_share = 1;
static char model_folder[PETSC_MAX_PATH_LEN], answer[PETSC_MAX_PATH_LEN];
static int unknowns;
static double idle_memory;

/* ---- The model's files ---- */

typedef struct {
    const char *bytes;
    size_t size;
} File;

typedef struct {
    File matrix, load;
    const int32_t *starts, *columns;
    const double *values, *b;
} Model;

static PetscErrorCode map_file(const char *name, File *file) {
    char path[2 * PETSC_MAX_PATH_LEN];
    struct stat status;
    snprintf(path, sizeof path, "%s/%s", model_folder, name);
    int fd = open(path, O_RDONLY);
    PetscCheck(fd >= 0 && !fstat(fd, &status), PETSC_COMM_SELF, PETSC_ERR_FILE_OPEN, "cannot open %s", path);
    *file = (File){mmap(NULL, status.st_size, PROT_READ, MAP_SHARED, fd, 0), status.st_size};
    close(fd);
    PetscCheck(file->bytes != MAP_FAILED, PETSC_COMM_SELF, PETSC_ERR_FILE_READ, "cannot map %s", path);
    return 0;
}

static size_t little_endian(const char *bytes, int count) {
    size_t value = 0;
    while (count--) value = value << 8 | (unsigned char)bytes[count];
    return value;
}

/* The data of a .npy array, or NULL if its element type is not the expected one. */
static const void *npy_data(const char *npy, const char *type) {
    size_t header = little_endian(npy + 8, 2);
    return memmem(npy + 10, header, type, strlen(type)) ? npy + 10 + header : NULL;
}

/* The same for a member of an uncompressed .npz. */
static const void *npz_data(const char *zip, const char *name, const char *type) {
    while (!memcmp(zip, "PK\3\4", 4)) {
        const char *extra = zip + 30 + little_endian(zip + 26, 2), *npy = extra + little_endian(zip + 28, 2);
        if (!strncmp(zip + 30, name, strlen(name))) return npy_data(npy, type);
        size_t size = little_endian(zip + 22, 4);
        zip = npy + (size == UINT32_MAX ? little_endian(extra + 4, 8) : size);
    }
    return NULL;
}

static PetscErrorCode open_model(Model *m) {
    PetscCall(map_file("A.npz", &m->matrix));
    PetscCall(map_file("b.npy", &m->load));
    m->starts = npz_data(m->matrix.bytes, "indptr.npy", "<i4");
    m->columns = npz_data(m->matrix.bytes, "indices.npy", "<i4");
    m->values = npz_data(m->matrix.bytes, "data.npy", "<f8");
    m->b = npy_data(m->load.bytes, "<f8");
    unknowns = (m->load.size - NPY_HEADER) / sizeof(double);
    PetscCheck(m->starts && m->columns && m->values && m->b && (!side || unknowns == side * side * DEPTH),
               PETSC_COMM_SELF, PETSC_ERR_FILE_UNEXPECTED, "%s is not a model of side %d", model_folder, side);
    return 0;
}

static void close_model(Model *m) {
    munmap((void *)m->matrix.bytes, m->matrix.size);
    munmap((void *)m->load.bytes, m->load.size);
}

/* ---- Which rank owns which cells ---- */

typedef struct {
    int top, bottom, left, right; /* half-open ranges of grid rows and columns */
    int first;                    /* the solver's index of the tile's first unknown */
    int size;                     /* with no grid: how many unknowns it has, ... */
    const int32_t *rows;          /* ... and the model's index of each */
} Tile;

typedef struct {
    Tile tiles[RANKS];
    int count, mine;
    const int32_t *places; /* with no grid: the solver's index of each of the model's unknowns */
} Layout;

static int tile_size(const Tile *t) { return t->rows ? t->size : (t->bottom - t->top) * (t->right - t->left) * DEPTH; }

/* From an index within a tile to the model's index. */
static int model_index(const Tile *t, int i) {
    if (t->rows) return t->rows[i];
    int width = (t->right - t->left) * DEPTH;
    return ((t->top + i / width) * side + t->left) * DEPTH + i % width;
}

/* From the model's index to the solver's, or -1 outside the layout. */
static int solver_index(const Layout *layout, int index) {
    if (layout->places) return layout->places[index];
    int row = index / DEPTH / side, column = index / DEPTH % side;
    for (int k = -1; k < layout->count; k++) {
        const Tile *t = &layout->tiles[k < 0 ? layout->mine : k];
        if (row >= t->top && row < t->bottom && column >= t->left && column < t->right)
            return t->first + ((row - t->top) * (t->right - t->left) + column - t->left) * DEPTH + index % DEPTH;
    }
    return -1;
}

/* The summed work of some ranks of a site. Ranks 2 and 5 are the ones that "run" throttles. */
static double share(int from, int to) {
    double sum = 0;
    for (int r = from; r < to; r++) sum += r == 2 || r == 5 ? slow_share : 1;
    return sum;
}

static void add_tile(Layout *layout, Tile tile) {
    const Tile *end = layout->tiles + layout->count;
    tile.first = layout->count ? end[-1].first + tile_size(end - 1) : 0;
    layout->tiles[layout->count++] = tile;
}

static void add_site(Layout *layout, int site, int overlap) {
    int top = site * side / SITES, bottom = (site + 1) * side / SITES, across = PER_SITE / bands;
    double height = (bottom - top) / share(0, PER_SITE);
    for (int r = 0; r < PER_SITE; r++) {
        int from = r - r % across, to = from + across;
        double width = side / share(from, to);
        add_tile(layout, (Tile){.top = from == 0 ? PetscMax(top - overlap, 0) : top + lround(height * share(0, from)),
                                .bottom = to == PER_SITE ? PetscMin(bottom + overlap, side)
                                                         : top + lround(height * share(0, to)),
                                .left = lround(width * share(from, r)),
                                .right = lround(width * share(from, r + 1))});
    }
}

/* Tiles that partition.py has cut. */
static PetscErrorCode add_parts(Layout *layout, const char *name, int count) {
    File file;
    PetscCall(map_file(name, &file));
    const int32_t *starts = npz_data(file.bytes, "starts.npy", "<i4"), *rows = npz_data(file.bytes, "rows.npy", "<i4");
    layout->places = npz_data(file.bytes, "places.npy", "<i4");
    for (int r = 0; r < count; r++) add_tile(layout, (Tile){.size = starts[r + 1] - starts[r], .rows = rows + starts[r]});
    return 0;
}

static PetscErrorCode lay_out_fleet(Layout *layout) {
    *layout = (Layout){.mine = rank};
    if (!side) return add_parts(layout, "fleet.npz", ranks);
    if (ranks == RANKS) for (int site = 0; site < SITES; site++) add_site(layout, site, 0);
    else for (int r = 0; r < ranks; r++) add_tile(layout, (Tile){r * side / ranks, (r + 1) * side / ranks, 0, side});
    return 0;
}

/* ---- Before and after the clock ---- */

static double largest(double value) {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, PETSC_COMM_WORLD);
    return value;
}

static double memory_bytes(const char *field) {
    char line[256];
    double kilobytes = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (status && fgets(line, sizeof line, status))
        if (!strncmp(line, field, strlen(field))) kilobytes = atof(line + strlen(field));
    if (status) fclose(status);
    return 1024 * kilobytes;
}

static void forget_peak_memory(void) {
    FILE *file = fopen("/proc/self/clear_refs", "w");
    if (file) fputs("5", file), fclose(file);
}

static PetscErrorCode start_up(int argc, char **argv) {
    PetscCall(PetscInitialize(&argc, &argv, NULL, NULL));
    MPI_Comm_rank(PETSC_COMM_WORLD, &rank);
    MPI_Comm_size(PETSC_COMM_WORLD, &ranks);
    PetscCall(PetscOptionsGetString(NULL, NULL, "-model", model_folder, sizeof model_folder, NULL));
    PetscCall(PetscOptionsGetString(NULL, NULL, "-answer", answer, sizeof answer, NULL));
    PetscCall(PetscOptionsGetInt(NULL, NULL, "-side", &side, NULL));
    PetscCall(PetscOptionsGetInt(NULL, NULL, "-bands", &bands, NULL));
    PetscCall(PetscOptionsGetReal(NULL, NULL, "-slow_share", &slow_share, NULL));
    PetscCheck(bands > 0 && PER_SITE % bands == 0 && ranks <= RANKS, PETSC_COMM_WORLD, PETSC_ERR_ARG_WRONG,
               "needs 1, 2, 4 or 8 bands, and at most %d ranks", RANKS);
    idle_memory = memory_bytes("VmRSS:");
    return 0;
}

static double option(const char *name, PetscReal value) {
    PetscCallAbort(PETSC_COMM_SELF, PetscOptionsGetReal(NULL, NULL, name, &value, NULL));
    return value;
}

static double start_clock(void) {
    forget_peak_memory();
    largest(0);
    return MPI_Wtime();
}

static PetscErrorCode save(const Tile *tile, const double *x) {
    int fd = open(answer, O_WRONLY | O_CREAT, 0644), good = fd >= 0;
    if (good && rank == 0) {
        char header[NPY_HEADER], text[NPY_HEADER];
        int length = sprintf(text, "{'descr': '<f8', 'fortran_order': False, 'shape': (%d,)}", unknowns);
        memset(header, ' ', NPY_HEADER);
        memcpy(header, (char[]){'\x93', 'N', 'U', 'M', 'P', 'Y', 1, 0, NPY_HEADER - 10, 0}, 10);
        memcpy(header + 10, text, length);
        header[NPY_HEADER - 1] = '\n';
        good = pwrite(fd, header, NPY_HEADER, 0) == NPY_HEADER;
    }
    int width = tile->rows ? tile->size : (tile->right - tile->left) * DEPTH;
    ssize_t bytes = sizeof(double) * width;
    for (int i = 0; good && i < tile_size(tile); i += width)
        good = pwrite(fd, x + i, bytes, NPY_HEADER + sizeof(double) * model_index(tile, i)) == bytes;
    PetscCheck(good && !close(fd), PETSC_COMM_SELF, PETSC_ERR_FILE_WRITE, "cannot write %s", answer);
    return 0;
}

typedef struct {
    double setup, total, relative;
    int iterations;
} Outcome;

static PetscErrorCode report(Outcome o, const Tile *tile, const double *x) {
    double memory = memory_bytes("VmHWM:") - idle_memory, total = largest(o.total), setup = largest(o.setup);
    MPI_Allreduce(MPI_IN_PLACE, &memory, 1, MPI_DOUBLE, MPI_SUM, PETSC_COMM_WORLD);
    if (*answer) PetscCall(save(tile, x));
    PetscCall(PetscPrintf(PETSC_COMM_WORLD, "peak memory %.0f bytes per unknown, true relative residual %.3e\n",
                          memory / unknowns, o.relative));
    return PetscPrintf(PETSC_COMM_WORLD, "%sset-up %.2f s, solve %.2f s, total %.2f s, %d iterations\n",
                       o.relative <= RTOL ? "" : "NOT CONVERGED: ", setup, total - setup, total, o.iterations);
}

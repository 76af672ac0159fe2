/* PageRank by a threaded power iteration, as a yardstick: power LINKS.NPY DAMPING RTOL OUT
 *
 * It does what a good one does. Links are sorted by target in two cache-friendly passes, only their pattern is kept, each
 * page's share is divided once an iteration, threads take pages as they come free, and memory is in huge pages.
 * The links must be as `freewheel gallery` writes them. The answer is scaled to solve x = damping P x + 1, and the
 * iteration stops at the same relative residual of that system as Freewheel does.
 */
#include <fcntl.h>
#include <math.h>
#include <omp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>

enum { GROUP = 1 << 15 };

typedef struct { uint32_t from, to; } Link;
typedef struct { size_t pages, *starts; uint32_t *sources, *degrees; } Graph;

static void *zeros(size_t count, size_t size) {
    void *memory = mmap(0, count * size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) perror("power"), exit(1);
    madvise(memory, count * size, MADV_HUGEPAGE);
    return memory;
}

static Graph by_target(const Link *links, size_t count) {
    uint32_t highest = 0;
#pragma omp parallel for reduction(max : highest)
    for (size_t k = 0; k < count; k++) {
        uint32_t page = links[k].from > links[k].to ? links[k].from : links[k].to;
        highest = page > highest ? page : highest;
    }
    size_t pages = highest + 1, groups = highest / GROUP + 1, threads = omp_get_max_threads();
    Graph graph = {pages, zeros(pages + 1, sizeof(size_t)), zeros(count, 4), zeros(pages, 4)};
    size_t *cursors = zeros(threads * groups, sizeof(size_t)), *firsts = zeros(groups + 1, sizeof(size_t));
    Link *grouped = zeros(count, sizeof(Link));
#pragma omp parallel
    {
        size_t me = omp_get_thread_num(), first = count * me / threads, end = count * (me + 1) / threads;
        size_t *mine = cursors + me * groups;
        for (size_t k = first, run = 1; k < end; k++, run++) {
            mine[links[k].to / GROUP]++;
            if (k + 1 == end || links[k + 1].from != links[k].from)
                __atomic_fetch_add(&graph.degrees[links[k].from], run, __ATOMIC_RELAXED), run = 0;
        }
#pragma omp barrier
#pragma omp single
        for (size_t group = 0, at = 0; group < groups; firsts[++group] = at)
            for (size_t thread = 0; thread < threads; thread++) {
                size_t length = cursors[thread * groups + group];
                cursors[thread * groups + group] = at, at += length;
            }
        for (size_t k = first; k < end; k++) grouped[mine[links[k].to / GROUP]++] = links[k];
#pragma omp barrier
#pragma omp for schedule(dynamic)
        for (size_t group = 0; group < groups; group++) {
            size_t *ends = graph.starts + 1, at = firsts[group];
            for (size_t k = firsts[group]; k < firsts[group + 1]; k++) ends[grouped[k].to]++;
            for (size_t page = group * GROUP; page < pages && page < (group + 1) * GROUP; page++) {
                size_t length = ends[page];
                ends[page] = at, at += length;
            }
            for (size_t k = firsts[group]; k < firsts[group + 1]; k++)
                graph.sources[ends[grouped[k].to]++] = grouped[k].from;
        }
    }
    return graph;
}

/* Leaves the answer in x, and returns the number of iterations. */
static int iterate(Graph graph, double damping, double rtol, double *x) {
    size_t pages = graph.pages;
    double *shares = zeros(pages, 8), *next_shares = zeros(pages, 8), dangling = 0;
#pragma omp parallel for reduction(+ : dangling)
    for (size_t page = 0; page < pages; page++) {
        x[page] = 1;
        if (graph.degrees[page]) shares[page] = damping / graph.degrees[page]; else dangling += 1;
    }
    for (int iteration = 1;; iteration++) {
        double jump = 1 - damping + damping * dangling / pages, change = 0, *swap = shares;
        dangling = 0;
#pragma omp parallel for schedule(dynamic, 2048) reduction(+ : dangling, change)
        for (size_t page = 0; page < pages; page++) {
            double score = jump;
            for (size_t k = graph.starts[page]; k < graph.starts[page + 1]; k++) score += shares[graph.sources[k]];
            change += (score - x[page]) * (score - x[page]);
            x[page] = score;
            dangling += graph.degrees[page] ? 0 : score;
            next_shares[page] = damping * score / (graph.degrees[page] + !graph.degrees[page]);
        }
        shares = next_shares, next_shares = swap;
        if (sqrt(change / pages) <= rtol * jump) {
            jump = 1 - damping + damping * dangling / pages;
#pragma omp parallel for
            for (size_t page = 0; page < pages; page++) x[page] /= jump;
            return iteration;
        }
    }
}

int main(int argc, char **argv) {
    double began = omp_get_wtime();
    struct stat about;
    int file = argc == 5 ? open(argv[1], O_RDONLY) : -1;
    if (file < 0 || fstat(file, &about)) return fputs("usage: power LINKS.NPY DAMPING RTOL OUT\n", stderr), 2;
    const unsigned char *bytes = mmap(0, about.st_size, PROT_READ, MAP_PRIVATE, file, 0);
    size_t header = 10 + bytes[8] + 256 * bytes[9];
    Graph graph = by_target((const Link *)(bytes + header), (about.st_size - header) / sizeof(Link));
    double built = omp_get_wtime(), *x = zeros(graph.pages, 8);
    int iterations = iterate(graph, atof(argv[2]), atof(argv[3]), x);
    printf("{\"setup_s\": %.3f, \"solve_s\": %.3f, \"iterations\": %d}\n", built - began, omp_get_wtime() - built, iterations);
    FILE *out = fopen(argv[4], "wb");
    return !out || fwrite(x, 8, graph.pages, out) != graph.pages || fclose(out);
}

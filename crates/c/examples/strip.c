// Heads along a strip of aquifer between two rivers, for two rates of recharge and then for better ground.
//
//     cc strip.c -I ../include -L LIBRARY -lfreewheel -Wl,-rpath,LIBRARY -o strip

#include <stdio.h>
#include <stdlib.h>

#include "freewheel.h"

#define CELLS 4999

static int32_t starts[CELLS + 1], columns[3 * CELLS];
static double values[3 * CELLS], recharge[CELLS], heads[CELLS];

static void check(freewheel_status status) {
    if (status != FREEWHEEL_OK) {
        fprintf(stderr, "%s\n", freewheel_message());
        exit(status);
    }
}

static void assemble(double conductance) {
    int entry = 0;
    for (int i = 0; i < CELLS; i++) {
        for (int j = i - 1; j <= i + 1; j++) {
            if (j < 0 || j >= CELLS) continue;
            columns[entry] = j;
            values[entry++] = j == i ? 2 * conductance : -conductance;
        }
        starts[i + 1] = entry;
    }
}

static void solve(freewheel_solver *solver, double rate) {
    freewheel_options options = {.max_error = 1e-5};
    freewheel_certificate certificate;
    for (int i = 0; i < CELLS; i++) recharge[i] = rate;
    // The last heads are the guess.
    check(freewheel_solve(solver, recharge, heads, &options, &certificate));
    printf("the highest head is %.4f, and none is out by more than %.0e\n", heads[CELLS / 2], certificate.error_bound);
}

int main(void) {
    freewheel_solver *solver;
    assemble(100);
    check(freewheel_new(CELLS, starts, columns, values, 0, &solver));
    solve(solver, 1e-4);
    solve(solver, 2e-4);

    assemble(400);
    check(freewheel_set_values(solver, values));
    solve(solver, 1.6e-4);
    freewheel_free(solver);
}

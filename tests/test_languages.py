"""The C, Fortran and PETSc examples, built as their opening comments say and run against the real library."""

import ctypes
import os
import re
import subprocess

import pytest

from freewheel import native
from lab.build import ROOT, program, tool

C = ROOT / "crates/c"
STRICT = ["-Wall", "-Wextra", "-Werror"]


def output(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=240, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def linked():
    folder = program("libfreewheel.so").parent
    return [f"-I{C}/include", f"-L{folder}", "-lfreewheel", f"-Wl,-rpath,{folder}"]


def compiler(language):
    if language == "c":
        return ["cc", "-std=c99", "-pedantic", *STRICT]
    if not tool("gfortran"):
        pytest.skip("gfortran is missing, and could not be installed")
    return ["gfortran", "-std=f2018", "-fcheck=all", *STRICT, C / "fortran/freewheel.f90"]


@pytest.mark.parametrize("language", ["c", "f90"])
def test_the_example_finds_the_heads_of_the_closed_form(language, tmp_path):
    output(*compiler(language), C / f"examples/strip.{language}", *linked(), "-o", "strip", cwd=tmp_path)
    found = re.findall(r"highest head is (\S+), and none is out by more than (\S+)", output(tmp_path / "strip"))
    exact = [rate * 5000**2 / 8 / conductance for rate, conductance in [(1e-4, 100), (2e-4, 100), (1.6e-4, 400)]]
    assert [float(head) for head, _ in found] == pytest.approx(exact, abs=1e-4)
    assert all(0 < float(bound) <= 1e-5 for _, bound in found)


def test_pythons_and_fortrans_structures_are_those_of_the_header(tmp_path):
    header, module = (C / "include/freewheel.h").read_text(), (C / "fortran/freewheel.f90").read_text()
    checks = ["#include <stddef.h>", '#include "freewheel.h"']
    for name, structure in ("freewheel_options", native.Options), ("freewheel_certificate", native.Certificate):
        fields = [field for field, _ in structure._fields_]
        checks += [f"_Static_assert(sizeof({name}) == {ctypes.sizeof(structure)});"]
        checks += [f"_Static_assert(offsetof({name}, {it}) == {getattr(structure, it).offset});" for it in fields]
        declared = re.search(f":: {name}\n(.*?)end type", module, re.S)[1]
        assert re.findall(r"(\w+)(?:\(32\))? = ", declared) == fields
    output("cc", "-std=c2x", "-fsyntax-only", f"-I{C}/include", "-xc", "-", input="\n".join(checks))
    constants = r"(FREEWHEEL_\w+) (?:= )?(\d)"
    assert set(re.findall(constants, module)) == set(re.findall(constants, header))


def test_fortran_hears_why_its_matrix_was_refused(tmp_path):
    (tmp_path / "bad.f90").write_text("""
        use freewheel
        type(freewheel_solver) :: solver
        integer :: status
        call solver%init([1, 2, 3], [0, 1], [1d0, 1d0], status)
        print *, status, solver%message
        call solver%init([1, 2, 4], [1, 2], [1d0, 1d0], status)
        print *, status, solver%message
        end""")
    output(*compiler("f90"), "bad.f90", *linked(), "-o", "bad", cwd=tmp_path)
    said = " ".join(output(tmp_path / "bad").split())
    assert said == "2 A: columns has the index 0, but they count from 1 2 columns or values is too short"


@pytest.fixture(scope="module")
def plume(tmp_path_factory):
    """Runs a PETSc program that was built with no knowledge of us, and returns each solve's reason and true residual.

    For another PETSc than Debian's, put its `mpicc` on `PATH` and its `petsc.pc` on `PKG_CONFIG_PATH`."""
    if subprocess.run([ROOT / ".ci/install", "petsc"], capture_output=True).returncode:
        pytest.skip("PETSc is missing, and could not be installed")
    folder, petsc = tmp_path_factory.mktemp("petsc"), output("pkg-config", "--cflags", "--libs", "petsc").split()
    plug_in = folder / "libfreewheel_petsc.so"
    output(
        "mpicc", "-Wall", "-Werror", "-shared", "-fPIC", C / "petsc/freewheel_petsc.c", *petsc, *linked(), "-o", plug_in
    )
    output("mpicc", "-Wall", "-Werror", C / "examples/plume.c", *petsc, "-o", folder / "plume")
    output("mpicc", "-Wall", "-Werror", ROOT / "tests/data/petsc_operators.c", *petsc, "-o", folder / "operators")
    permissions = {"ALLOW_RUN_AS_ROOT": "1", "ALLOW_RUN_AS_ROOT_CONFIRM": "1", "MCA_rmaps_base_oversubscribe": "1"}
    environment = os.environ | {f"OMPI_{name}": value for name, value in permissions.items()}

    def run(ranks, *options, name="plume"):
        command = ["mpiexec", "-n", ranks, folder / name, "-dll_append", plug_in, "-ksp_type", "freewheel", *options]
        lines = output(*command, env=environment).splitlines()
        return [(reason, float(residual)) for reason, residual in map(str.split, lines)]

    return run


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_petsc_program_uses_us_by_options_alone(plume, ranks):
    solves = plume(ranks, "-ksp_rtol", "1e-10", "-malloc_dump")
    assert [reason for reason, _ in solves] == ["CONVERGED_RTOL"] * 3
    assert all(residual <= 1e-10 for _, residual in solves)


@pytest.mark.parametrize("norm", ["unpreconditioned", "preconditioned", "none"])
def test_petscs_default_tolerance_keeps_a_mound_between_rows_of_the_identity(plume, norm):
    top = pytest.approx(120 + 99 * 100 / 2, abs=0.01)
    assert plume(1, "-kind", "mound", "-ksp_norm_type", norm, name="operators") == [("CONVERGED_RTOL", top)] * 2


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_petsc_program_may_go_on_to_tune_its_blocks(plume, ranks):
    solves = plume(ranks, "-kind", "tuned", "-pc_type", "bjacobi", name="operators")
    assert [(reason, residual <= 1e-5) for reason, residual in solves] == [("CONVERGED_RTOL", True)] * 2


@pytest.mark.parametrize(("ranks", "options"), [(2, []), (1, ["-pc_type", "bjacobi"])])
def test_block_jacobi_factors_nothing_so_a_row_may_lack_its_diagonal(plume, ranks, options):
    solves = plume(ranks, "-kind", "constrained", *options, name="operators")
    assert [(reason, residual <= 1e-5) for reason, residual in solves] == [("CONVERGED_RTOL", True)] * 2


def test_petscs_multigrid_may_use_us_on_its_coarsest_level(plume):
    outer = "-ksp_type", "fgmres", "-pc_type", "gamg", "-ksp_rtol", "1e-9"
    solves = plume(1, *outer, "-mg_coarse_ksp_type", "freewheel", name="operators")
    assert [(reason, residual <= 1e-9) for reason, residual in solves] == [("CONVERGED_RTOL", True)] * 2


def test_petsc_hears_of_a_solve_that_was_not_certified(plume):
    assert {reason for reason, _ in plume(2, "-ksp_rtol", "1e-18")} == {"DIVERGED_BREAKDOWN"}
    assert {reason for reason, _ in plume(1, "-ksp_rtol", "1e-10", "-ksp_max_it", "2")} == {"DIVERGED_ITS"}


@pytest.mark.parametrize(
    ("kind", "ranks"),
    [("nest", 2), ("transpose", 2), ("normal", 1), ("composite", 1), ("shell", 2), ("arrays", 1)],
)
def test_petsc_solves_the_operator_as_it_is_now(plume, kind, ranks):
    solves = plume(ranks, "-kind", kind, "-ksp_rtol", "1e-9", name="operators")
    assert [(reason, residual <= 1e-9) for reason, residual in solves] == [("CONVERGED_RTOL", True)] * 2


def test_petsc_does_not_converge_on_entries_that_the_operators_product_denies(plume):
    assert {reason for reason, _ in plume(1, "-kind", "two-faced", name="operators")} == {"DIVERGED_BREAKDOWN"}


def test_petscs_scaling_does_not_change_what_is_certified(plume):
    scaled = "-ksp_diagonal_scale", "-ksp_diagonal_scale_fix", "-ksp_rtol", "1e-12", "-ksp_atol", "1e-3"
    # PETSc 3.26 has no such scaling, and would list the options as unused.
    solves = plume(1, "-kind", "stiff", *scaled, "-options_left", "0", name="operators")
    assert [(reason, residual <= 1e-4) for reason, residual in solves] == [("CONVERGED_ATOL", True)] * 2


def test_a_preconditioner_that_changes_the_system_is_never_in_force(plume):
    assert [it for it, _ in plume(1, "-pc_type", "eisenstat", name="operators")] == ["CONVERGED_RTOL"] * 2
    with pytest.raises(AssertionError, match="this preconditioner changes it"):
        plume(1, "-kind", "reconfigured", "-pc_type", "eisenstat", name="operators")


@pytest.mark.parametrize(("kind", "reason"), [("nan", "DIVERGED_NANORINF"), ("empty", "DIVERGED_BREAKDOWN")])
def test_bad_values_give_petsc_a_reason_and_the_next_solve_goes_on(plume, kind, reason):
    assert [it for it, _ in plume(2, "-kind", kind, name="operators")] == [reason, "CONVERGED_RTOL"]


@pytest.mark.parametrize("kind", ["applied", "factored"])
def test_a_petsc_program_may_go_on_to_use_its_own_factors(plume, kind):
    solves = plume(1, "-kind", kind, "-pc_type", "lu", name="operators")
    assert [(reason, residual <= 1e-12) for reason, residual in solves] == [("CONVERGED_RTOL", True)] * 2


def test_factors_that_it_does_not_use_are_not_made_so_a_row_may_lack_its_diagonal(plume):
    assert [it for it, _ in plume(1, "-kind", "constrained", name="operators")] == ["CONVERGED_RTOL"] * 2

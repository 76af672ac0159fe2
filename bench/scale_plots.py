"""The plots in journal/scale. Of each fleet and size, only the jobs of the last commit in its table are drawn."""

import csv
import statistics

import matplotlib

matplotlib.use("agg")
from matplotlib import pyplot  # noqa: E402

FULL_SIDE = 15_812
PHASES = {"setting up": "#9db4c8", "iterating": "#2b6a99", "certifying and storing": "#e0a03c"}
STYLES = {"measured": {"color": "#2b6a99"}, "simulated": {"color": "#c4572e", "linestyle": "--"}}
LOOK = {"font.size": 9, "axes.spines.top": False, "axes.spines.right": False, "legend.frameon": False}


def read(folder, kind):
    with (folder / f"{kind}.csv").open() as file:
        rows = list(csv.DictReader(file))
    latest = {(row["side"], row["workers"]): row["commit"] for row in rows}
    texts = ("commit", "note", "estimates")
    return [
        {name: value if name in texts else float(value) for name, value in row.items()} | {"kind": kind}
        for row in rows
        if row["commit"] == latest[row["side"], row["workers"]]
    ]


def fleet_of(job):
    cores = job["workers"] / job["workers_a_machine"] * job["cores_a_machine"]
    return f"{cores:,.0f} cores"


def draw_residuals(jobs, axes):
    for job in jobs:
        times, residuals = zip(*(map(float, pair.split(":")) for pair in job["estimates"].split()))
        label = f"{job['kind']}, {fleet_of(job)}, seed {job['seed']:.0f}{', ' * bool(job['note'])}{job['note']}"
        dashes = "--" if job["kind"] == "simulated" else "-"
        (line,) = axes.semilogy(times, residuals, dashes, linewidth=1.2, label=f"{label}: {job['seconds']:.1f} s")
        axes.plot(job["seconds"], 1e-8, "*", color=line.get_color(), markersize=11)
    axes.axhline(1e-8, color="grey", linewidth=0.6)
    axes.set(xlabel="seconds from submit", ylabel="live estimate of the relative residual", xlim=(0, None))
    axes.set_title("2 billion unknowns. A star is a certified, stored answer.")
    axes.legend(loc="upper left", bbox_to_anchor=(1, 1))


def draw_phases(jobs, axes):
    """The median job of each fleet, in its parts, and the others as dots."""
    groups = {}
    for job in sorted(
        jobs, key=lambda job: (job["kind"], job["workers"] * job["cores_a_machine"] / job["workers_a_machine"])
    ):
        groups.setdefault(f"{fleet_of(job)}, {job['kind']}", []).append(job)
    for place, group in enumerate(groups.values()):
        job = sorted(group, key=lambda job: job["seconds"])[len(group) // 2]
        ends = [0, job["sweeping_s"], job["called_s"], job["seconds"]]
        hatch = "//" if job["kind"] == "simulated" else None
        for (phase, colour), start, end in zip(PHASES.items(), ends, ends[1:]):
            label = phase if place == 0 else None
            axes.barh(place, end - start, left=start, color=colour, hatch=hatch, edgecolor="white", label=label)
        others = [other["seconds"] for other in group if other is not job]
        axes.plot(others, [place] * len(others), "k.")
        axes.text(max([job["seconds"], *others]), place, f"  {job['seconds']:.1f}", va="center")
    axes.set_yticks(range(len(groups)), groups)
    axes.set(xlabel="seconds", ylim=(len(groups) - 0.5, -0.5))
    axes.margins(x=0.16)


def draw_growth(jobs, axes, figure, label):
    for kind, style in STYLES.items():
        sizes = {}
        for job in (job for job in jobs if job["kind"] == kind):
            sizes.setdefault(8 * job["side"] ** 2, []).append(job[figure])
        middles = sorted((size, statistics.median(values)) for size, values in sizes.items())
        axes.plot(*zip(*middles), label=kind, **style)
        for size, values in sizes.items():
            axes.plot(
                [size] * len(values),
                values,
                "o",
                color=style["color"],
                fillstyle="full" if kind == "measured" else "none",
            )
    axes.set(xscale="log", xlabel="unknowns, 4 to 5 million to a core", ylabel=label)
    axes.set_ylim(0, 1.1 * max(job[figure] for job in jobs))


def draw(folder):
    pyplot.rcParams.update(LOOK)
    jobs = read(folder, "measured") + read(folder, "simulated")
    full = [job for job in jobs if job["side"] == FULL_SIDE]
    plain = [job for job in jobs if not job["note"]]

    def save(figure, name):
        figure.savefig(folder / name, dpi=110)

    figure, axes = pyplot.subplots(figsize=(9, 3.8), layout="constrained")
    shown = {job["workers"] for job in full if job["kind"] == "measured"} | {max(job["workers"] for job in full)}
    draw_residuals([job for job in full if not job["night"] and job["workers"] in shown], axes)
    save(figure, "residuals.png")

    figure, pair = pyplot.subplots(1, 2, figsize=(9, 3.2), layout="constrained", sharex=True)
    for axes, is_first, title in zip(pair, (True, False), ("2 billion unknowns: the first solve", "Another night")):
        draw_phases([job for job in full if job in plain and is_first == (not job["night"])], axes)
        axes.set_title(title)
    figure.legend(*pair[0].get_legend_handles_labels(), loc="outside lower center", ncols=len(PHASES))
    save(figure, "fleets.png")

    figure, pair = pyplot.subplots(1, 2, figsize=(9, 3), layout="constrained")
    growing = [job for job in plain if job["workers_a_machine"] > 1 and not job["night"]]
    draw_growth(growing, pair[0], "seconds", "seconds to a certified, stored answer")
    draw_growth(growing, pair[1], "sweeps", "sweeps, mean over blocks")
    pair[0].legend()
    save(figure, "growth.png")

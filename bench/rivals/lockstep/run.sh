#!/bin/bash
# Builds the lockstep rival, sets up a fleet, runs one solve and tears everything down. Needs root.
#
#   run.sh [--side N [--seed S] | --system DIR] [--fleet ideal|slow|wan|riverbend|four-cores|one-core]
#       [--solver NAME] [--model DIR] [--check] [--stock-mpi] [--first-core N] [--cores N]
#       [-- PETSC_OR_DRIVER_OPTIONS]
#
#   --system      solve the A.npz and b.npy in DIR, not the basin; METIS cuts them before the clock starts
#   --solver      a name from solver_options below, or "probe" to measure the fleet itself
#   --model       keep the generated model or the cut system in DIR, or reuse the one that is there
#   --check       recompute the residual with bench/basin.py or partition.py
#   --stock-mpi   leave Open MPI and TCP untuned
#   --first-core  the ranks take 24 cores from this one on, and the link emulator the next
#   --cores       squeeze the ranks onto fewer cores, to test; the times are then too long
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
root=$(readlink -f "$here/../../..")

# mpirun starts each rank through "run.sh --rank", which moves it to its core, site and CPU quota.
if [[ ${1-} == --rank ]]; then
    shift
    rank=$OMPI_COMM_WORLD_RANK
    if [[ -d $RIVAL_CGROUP-$rank ]]; then
        echo $$ >"$RIVAL_CGROUP-$rank/cgroup.procs"
        export RIVAL_NAP=1
    fi
    [[ ${RIVAL_NAP-} ]] && export OMPI_MCA_mpi_yield_when_idle=1
    [[ -e $RIVAL_SITE$((rank / 8)) ]] && set -- nsenter --net="$RIVAL_SITE$((rank / 8))" "$@"
    exec taskset -c $((RIVAL_FIRST_CORE + rank % RIVAL_CORES)) "$@"
fi

export PATH=$PATH:/usr/sbin
die() { echo "run: $*" >&2; exit 2; }

# BoomerAMG options under a prefix: amg PREFIX NAME=VALUE...
amg() {
    local prefix=$1 setting; shift
    echo "-${prefix}pc_type hypre"
    for setting; do echo "-${prefix}pc_hypre_boomeramg_${setting/=/ }"; done
}

solver_options() {
    local lean=(coarsen_type=HMIS interp_type=ext+i P_max=4 no_CF=1
                relax_type_down=l1-Gauss-Seidel relax_type_up=backward-l1-Gauss-Seidel)
    local tuned=("${lean[@]}" strong_threshold=0.1 agg_nl=1 agg_num_paths=2)
    case $1 in
        amg-default) amg "" ;;
        amg-tuned)   amg "" "${tuned[@]}" ;;
        amg-wan)     echo -ksp_type groppcg -hypre_gather 400000; amg "" "${tuned[@]}" agg_nl=2 ;;
        gamg)        echo -pc_type gamg -pc_gamg_threshold 0.02 ;;
        rank-amg)    echo -ksp_type groppcg -pc_type bjacobi -time_limit 120; amg sub_ "${tuned[@]}" ;;
        site-amg)    echo -ksp_type groppcg -site_overlap 16; amg site_ "${lean[@]}" ;;
        two-level)   echo -ksp_type groppcg -site_overlap 8 -coarse_spacing 16
                     amg site_ "${tuned[@]}"; amg coarse_ "${lean[@]}"; amg space_ "${lean[@]}" ;;
        geometric)   echo -geometric 2 -mg_levels_ksp_type richardson -mg_levels_ksp_max_it 1
                     echo -mg_levels_pc_type bjacobi -mg_levels_sub_pc_type ilu; amg mg_coarse_ "${lean[@]}" ;;
        pfmg)        echo -weight 0.5 -skip 0 ;;
        smg)         echo -smg 1 ;;
        layered)     echo -sites 1 -tiers 2,5 -steps 4,2 ;;
        layered-wan) echo -tiers 3,5 -steps 3,2 -sweeps 2,1 ;;
        ilu)         echo -pc_type bjacobi -sub_pc_type ilu -time_limit 120 ;;
        probe)       ;;
        *)           die "unknown solver $1" ;;
    esac
}

side=1732 seed=1 fleet=riverbend solver=two-level system= model= check= stock_mpi= first_core=0 cores=
while (($#)); do
    case $1 in
        --side) side=$2; shift ;;
        --seed) seed=$2; shift ;;
        --system) system=$2 side=0; shift ;;
        --cores) cores=$2; shift ;;
        --fleet) fleet=$2; shift ;;
        --solver) solver=$2; shift ;;
        --model) model=$2; shift ;;
        --first-core) first_core=$2; shift ;;
        --check) check=1 ;;
        --stock-mpi) stock_mpi=1 ;;
        --) shift; break ;;
        *) sed -n '2,/^set /s/^# \?//p' "$0" >&2; exit 2 ;;
    esac
    shift
done
ranks=24 wan= slow=
case $fleet in
    ideal) ;;
    slow) slow=1 ;;
    wan) wan=1 ;;
    riverbend) wan=1 slow=1 ;;
    four-cores) ranks=4 ;;
    one-core) ranks=1 ;;
    *) die "unknown fleet $fleet" ;;
esac
options=$(solver_options "$solver")
[[ $slow && $solver != amg-default ]] && options+=" -slow_share 0.1"

cores=${cores:-$ranks}
((cores < ranks)) && export RIVAL_NAP=1

name=rival$$ work=$(mktemp -d) emulator= launcher=
export RIVAL_CGROUP=/sys/fs/cgroup/cpu/$name RIVAL_SITE=/run/netns/$name-site RIVAL_FIRST_CORE=$first_core RIVAL_CORES=$cores
"$root/.ci/install" petsc >&2
make --silent -C "$root" python tools >&2
[[ ${FREEWHEEL_PROGRAMS-} || $system ]] || make --silent -C "$root" build >&2
taskset -pc "$first_core-$((first_core + cores - 1))" $$ >/dev/null
make_basin() {
    local programs=${FREEWHEEL_PROGRAMS:-${CARGO_TARGET_DIR:-$root/target}/release}
    "$programs/freewheel" gallery "basin:side=$side,seed=$seed" --out "$model" >&2
}
check_basin() { "$root/.venv/bin/python" "$root/bench/basin.py" "$1" --side "$side" --seed "$seed"; }
partition() { "$root/.venv/bin/python" "$here/partition.py" "$1" "$system" "$model" "${@:2}"; }

# The last value given to an option of the driver: setting NAME DEFAULT OPTIONS...
setting() {
    local name=$1 value=$2; shift 2
    while (($#)); do [[ $1 == "$name" ]] && value=$2; shift; done
    echo "$value"
}

stop() { [[ -z $1 ]] || { kill "$1" 2>/dev/null && wait "$1"; } || true; }

tear_down() {
    set +e
    stop "$launcher"
    stop "$emulator"
    for space in /run/netns/"$name"-*; do [[ -e $space ]] && ip netns delete "${space##*/}"; done
    for group in "$RIVAL_CGROUP"-*; do [[ -d $group ]] && rmdir "$group"; done
    rm -rf "$work"
}
trap tear_down EXIT
trap 'exit 130' INT TERM

build() {
    local flags=(-O3 -march=native -Wall -Wno-unused-function -D_GNU_SOURCE) driver=rival
    case $solver in pfmg | smg) driver=structured ;; layered*) driver=layered ;; esac
    cc -O2 -Wall -o "$work/wan" "$here/wan.c" -lm
    if [[ $solver == probe ]]; then
        mpicc "${flags[@]}" -rdynamic -o "$work/program" "$here"/{probe,mpi_tuning}.c
    else
        mpicc "${flags[@]}" -rdynamic -o "$work/program" "$here"/{$driver,mpi_tuning}.c \
            -I/usr/include/hypre -I/usr/include/superlu-dist $(pkg-config --cflags --libs PETSc) -lHYPRE -lm
    fi
}

add_namespace() { ip netns add "$1"; ip -n "$1" link set lo up; }

# The sites reach each other through the emulator. A bridge carries only their start-up talk with mpirun.
set_up_sites() {
    ip -n "$name-hub" link add control type bridge
    ip -n "$name-hub" address add 10.62.0.254/24 dev control
    ip -n "$name-hub" link set control up
    for s in 0 1 2; do add_namespace "$name-site$s"; done
    taskset -c $((first_core + cores)) "$work/wan" 40 200 "$RIVAL_SITE"{0,1,2} &
    emulator=$!
    for s in 0 1 2; do
        local site=$name-site$s
        ip -n "$name-hub" link add "site$s" type veth peer name control netns "$site"
        ip -n "$name-hub" link set "site$s" master control up
        ip -n "$site" address add "10.62.0.$((s + 1))/24" dev control
        ip -n "$site" link set control up
        until ip -n "$site" link show wan0 &>/dev/null; do kill -0 "$emulator"; sleep 0.05; done
        ip -n "$site" address add "10.61.0.$((s + 1))/24" dev wan0
        ip -n "$site" link set wan0 mtu 1500 txqueuelen 20000 up
        [[ $stock_mpi ]] && continue
        ip -n "$site" route replace 10.61.0.0/24 dev wan0 initcwnd 300 initrwnd 1400 congctl cubic
        ip netns exec "$site" sysctl -q net.ipv4.tcp_slow_start_after_idle=0 \
            net.ipv4.tcp_rmem="4096 8388608 33554432" net.ipv4.tcp_wmem="4096 8388608 33554432"
    done
    export PMIX_MCA_ptl_base_if_include=control PMIX_MCA_ptl_base_remote_connections=1
    export OMPI_MCA_btl=self,tcp OMPI_MCA_btl_tcp_if_include=wan0
    [[ $stock_mpi ]] && return
    # No rendezvous handshakes, and flat collectives: each would cost more trips across the delay.
    export OMPI_MCA_btl_tcp_{eager_limit,rndv_eager_limit,max_send_size}=4194304
    export RIVAL_ONE_HOP=1 OMPI_MCA_coll_tuned_use_dynamic_rules=1
    export OMPI_MCA_coll_tuned_{allgatherv,allreduce,alltoall,alltoallv,barrier,bcast,gather,reduce}_algorithm=1
    options+=" -build_twosided allreduce"
}

throttle_ranks() {
    for rank in 2 5 10 13 18 21; do
        mkdir "$RIVAL_CGROUP-$rank"
        echo 5000 >"$RIVAL_CGROUP-$rank/cpu.cfs_period_us"
        echo 1000 >"$RIVAL_CGROUP-$rank/cpu.cfs_quota_us"
    done
}

build
model=${model:-$work/model}
if [[ $system ]]; then
    share=$(setting -slow_share 1 $options "$@") overlap=$(setting -site_overlap 8 $options "$@")
    model+=/$ranks-ranks-share-$share-overlap-$overlap
    [[ -e $model/b.npy ]] || partition cut --ranks $ranks --slow-share "$share" --overlap "$overlap"
    [[ -e $model/nonsymmetric ]] && options+=" -nonsymmetric 1 -ksp_type gmres -ksp_gmres_restart 60"
elif [[ $solver != probe && ! -e $model/b.npy ]]; then
    make_basin
fi
[[ $check ]] && options+=" -answer $work/x.npy"
export OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader OMPI_MCA_orte_tmpdir_base=$work OMP_NUM_THREADS=1
# Huge pages, and a heap that is never given back: multigrid set-up is heavy on page faults.
export GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold=100000000000
add_namespace "$name-hub"
[[ $wan ]] && set_up_sites
[[ $slow ]] && throttle_ranks

nsenter --net="/run/netns/$name-hub" mpirun --allow-run-as-root --bind-to none -n $ranks \
    "$here/run.sh" --rank "$work/program" -model "$model" -side "$side" $options "$@" >"$work/log" &
launcher=$!
wait "$launcher" || { cat "$work/log"; die "the solver failed"; }
launcher=
head -n -1 "$work/log"
stop "$emulator"
emulator= status=0
[[ $check && $system ]] && { partition check "$work/x.npy" || status=1; }
[[ $check && ! $system ]] && { check_basin "$work/x.npy" || status=1; }
tail -n 1 "$work/log"
grep -q "NOT CONVERGED" "$work/log" && status=1
exit $status

#!/bin/bash
# Lends the nodes of a Slurm allocation to a site, as guests. Any nodes will do, and their disks may be wiped afterwards:
#
#     sbatch --nodes 40 --cpus-per-task 32 --time 30 guests.sbatch cluster.toml north
#
# The file's `credentials` folder needs only authority.pem, guest.pem and guest.key. Any further arguments go to
# `freewheel guest`, such as `--scratch /local` or `--credentials DIR`. The guests stay until the allocation ends.
#
#SBATCH --job-name=freewheel-guests
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
set -euo pipefail

FREEWHEEL_CLUSTER=$(realpath "${1:?name the cluster file}")
export FREEWHEEL_CLUSTER FREEWHEEL_SITE=${2:?name the site}
# Without that option, as with --exclusive, a step has all the cores of the allocation.
[[ -z ${SLURM_CPUS_PER_TASK:-} ]] || export SRUN_CPUS_PER_TASK=$SLURM_CPUS_PER_TASK

# A guest that crashes is started again, unless its arguments were wrong. The others go on when a node fails.
srun --export=ALL --no-kill --kill-on-bad-exit=0 --wait=0 --label bash -c '
    trap exit TERM
    for _ in {1..20}; do
        freewheel guest --machine "$SLURMD_NODENAME" "$@" && exit
        (($? == 2)) && exit 2
        sleep 1
    done
    exit 1' guest "${@:3}"

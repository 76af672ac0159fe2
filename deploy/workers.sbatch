#!/bin/bash
# Runs a worker on each node of a Slurm allocation, with the cores that it is given there. Submit it at each site:
#
#     sbatch --nodelist north[1-3] --cpus-per-task 32 workers.sbatch /etc/freewheel/cluster.toml
#
# The cluster file must list each node under Slurm's name for it. Models and results are on the nodes' own disks, so ask
# for the same nodes next time. etcd runs outside Slurm, since it must outlast any allocation.
# The first time, run `freewheel init` once every site's workers have started.
# For nodes that differ from one allocation to the next, use guests.sbatch.
#
#SBATCH --job-name=freewheel
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
set -euo pipefail

FREEWHEEL_CLUSTER=$(realpath "${1:?name the cluster file}")
export FREEWHEEL_CLUSTER

# An allocation of several tasks a node still gets a worker for each, in a slot of its own.
SLOTS=$([[ ${SLURM_TASKS_PER_NODE} =~ ^1(\(x[0-9]+\))?$ ]] || echo yes)
export SLOTS
# Without that option, as with --exclusive, a step has all the cores of the allocation.
[[ -z ${SLURM_CPUS_PER_TASK:-} ]] || export SRUN_CPUS_PER_TASK=$SLURM_CPUS_PER_TASK

# The others go on when a task or a node fails. Slurm allows 30 s between SIGTERM and SIGKILL, unless told otherwise.
srun --export=ALL --no-kill --kill-on-bad-exit=0 --wait=0 --label \
    bash -c 'exec freewheel worker --machine "$SLURMD_NODENAME" ${SLOTS:+--slot "$SLURM_LOCALID"} --drain-limit 20'

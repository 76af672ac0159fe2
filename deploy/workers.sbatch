#!/bin/bash
# Runs a worker for each task of a Slurm allocation. Submit it at each site:
#
#     sbatch --nodelist north[1-3] --ntasks-per-node 32 workers.sbatch /etc/freewheel/cluster.toml
#
# The cluster file must list each node under Slurm's name for it. Models and results are on the nodes' own disks, so ask
# for the same nodes and as many tasks next time. etcd runs outside Slurm, since it must outlast any allocation.
#
#SBATCH --job-name=freewheel
#SBATCH --cpus-per-task=1
#SBATCH --no-kill
set -euo pipefail

FREEWHEEL_CLUSTER=$(realpath "${1:?name the cluster file}")
export FREEWHEEL_CLUSTER

# The others go on when a task or a node fails. Slurm allows 30 s between SIGTERM and SIGKILL, unless told otherwise.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --label \
    bash -c 'exec freewheel worker --machine "$SLURMD_NODENAME" --slot "$SLURM_LOCALID" --drain-limit 20'

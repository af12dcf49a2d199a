#!/usr/bin/env bash
# Lends a Slurm allocation to a running kinmul cluster. Each task is a Ray node with one worker:
#   sbatch --ntasks=100 workers.sbatch /path/to/.venv/bin/kinmul /path/to/cluster.pool.toml
# At the time limit, or on scancel, the workers leave, and their work moves to the others.
#SBATCH --job-name=kinmul-workers
#SBATCH --cpus-per-task=8
#SBATCH --mem-per-cpu=4G
#SBATCH --tmp=25G
#SBATCH --time=12:00:00
#SBATCH --signal=TERM@60
#SBATCH --no-kill
set -euo pipefail

kinmul=${1:?the path of the kinmul command}
config=${2:?the path of cluster.pool.toml}

if [[ ${3:-} != task ]]; then
    # Slurm's copy of this script is on the first machine only, so the tasks get its text.
    exec srun --kill-on-bad-exit=0 --no-kill --wait=0 --cpus-per-task="$SLURM_CPUS_PER_TASK" \
        bash -c "$(cat "$0")" worker "$kinmul" "$config" task
fi

directory=$(mktemp -d "${TMPDIR:-/tmp}/kinmul-XXXXXX")
trap 'rm -rf "$directory"' EXIT  # the cache holds genotypes
"$kinmul" node worker --config "$config" --dir "$directory" \
    --name "$(hostname -s)-$SLURM_JOB_ID-$SLURM_PROCID" \
    --set "worker.cores=$SLURM_CPUS_PER_TASK" \
    --set "worker.memory_bytes=$((SLURM_CPUS_PER_TASK * SLURM_MEM_PER_CPU * 1024 * 1024 * 7 / 10))" &
worker=$!
# Each signal ends a `wait`, and Slurm may send several. The folder must stay until the tiles are archived.
trap 'kill -TERM "$worker" || true' TERM INT
while kill -0 "$worker" 2>/dev/null; do wait "$worker" || true; done
wait "$worker"

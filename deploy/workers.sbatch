#!/usr/bin/env bash
# Lends a Slurm allocation to a running kinmul cluster. Each task is a Ray node with one worker:
#   sbatch --ntasks=100 --mem-per-cpu=4G workers.sbatch /path/to/.venv/bin/kinmul /path/to/cluster.pool.toml
# The tasks on a machine share the memory and the scratch disk that the job has asked for there.
# No line below asks for memory, since sbatch refuses --mem beside --mem-per-cpu.
# At the time limit, on pre-emption and on scancel, the workers archive their tiles and leave.
#SBATCH --job-name=kinmul-workers
#SBATCH --cpus-per-task=8
#SBATCH --tmp=25G
#SBATCH --time=12:00:00
#SBATCH --signal=TERM@60
#SBATCH --no-kill
set -euo pipefail

kinmul=${1:?the path of the kinmul command}
config=${2:?the path of cluster.pool.toml}

if [[ ${3:-} != task ]]; then
    scratch=$(squeue --noheader --jobs="$SLURM_JOB_ID" --format=%d) || scratch=0  # no variable has --tmp
    [[ $scratch == [1-9]* ]] || scratch=25G
    # Slurm's copy of this script is on the first machine only, so the tasks get its text.
    exec srun --kill-on-bad-exit=0 --no-kill --wait=0 --cpus-per-task="$SLURM_CPUS_PER_TASK" \
        bash -c "$(cat "$0")" worker "$kinmul" "$config" task "$scratch"
fi

cpus=$SLURM_CPUS_PER_TASK
tasks_here=$((${SLURM_CPUS_ON_NODE:-$cpus} / cpus))
if ((${SLURM_MEM_PER_NODE:-0})); then
    memory_mib=$((SLURM_MEM_PER_NODE / tasks_here))
elif ((${SLURM_MEM_PER_CPU:-0})); then
    memory_mib=$((SLURM_MEM_PER_CPU * cpus))
else  # no limit, so each CPU gets its share of the machine's
    memory_mib=$(($(getconf _PHYS_PAGES) * $(getconf PAGESIZE) / 1024 / 1024 * cpus / $(nproc --all)))
fi
disk_bytes=$(($(numfmt --from=iec "$4") * 9 / 10 / tasks_here))  # the rest is for logs

directory=$(mktemp -d "${TMPDIR:-/tmp}/kinmul-XXXXXX")
trap 'rm -rf "$directory"' EXIT  # the cache holds genotypes
"$kinmul" node worker --config "$config" --dir "$directory" \
    --name "$(hostname -s)-$SLURM_JOB_ID-$SLURM_PROCID" \
    --set "worker.cores=$cpus" --set "worker.memory_bytes=$((memory_mib * 1024 * 1024 * 7 / 10))" \
    --set "worker.cache_bytes=$((disk_bytes / 2))" --set "worker.tile_bytes=$((disk_bytes / 2))" &
worker=$!
# Each signal ends a `wait`, and Slurm may send several. The folder must stay until the tiles are archived.
trap 'kill -TERM "$worker" || true' TERM INT
while kill -0 "$worker" 2>/dev/null; do wait "$worker" || true; done
wait "$worker"

# The third design on a quarter of the target pool

## The questions, written before the machines were borrowed

One machine has no network that costs CPU, no store that is slower than the workers, and 32 cores for both the service and the work. So it cannot say:

1. How far is a warm sparse job from its kernel's time when each tile crosses a network to its checker, and where does the rest go?
2. Are a small job's 2 s of accepting and a sparse answer's 29 s of reading gone, with a replicated store?
3. At what rate does a cohort go in, beside the store's raw rate?

The smallest cluster that shows all three is a quarter of the target: 19 machines of eight one-core workers, and seven store nodes.

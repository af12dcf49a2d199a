# The table of grid codes

**The problem.** The users want both inputs encoded, and a code in one variable then mixes blocks at every point, at 4 to 18 times the
price of a raw product. A grid code mixes them only at its spares. We had [dropped it](race-of-the-codes.md) because with arbitrary points about
one loss pattern in P is singular. For a small group, though, every pattern can be tried.

**What ships.** 1 x 1 to 1 x 4, 2 x 2 to 2 x 4, 3 x 3, 3 x 4, 4 x 4 and 4 x 5, with their transposes, each with four spares, under the primes
65,521 and 65,519. `experiments/codes/search_grid_codes.py` finds them in 18 s. The table holds points, and the weights are computed from them, so it
cannot hold anything that is not a Lagrange basis. The tests decode a real product from every set of pq replies: 10,626 sets for 4 x 5.
`Code` refuses more spares or other primes, since nothing is proven for them.

**Points are fractions, and infinity is one.** With the whole numbers −2 to 2 as nodes, the weights of five blocks at x = 1/2 have sizes that add up
to 178, and a byte allows 127. With the nodes 1, ±2 and ±3 and the point −1 they add up to 15. For each side the search takes, from the twelve simplest
points, the nodes that leave the most points with small weights. It is greedy, and we do not claim that its later spares are the cheapest possible.

**The first two spares of 2 x 2** are (A₀ + A₁)·(B₀ − B₁)ᵀ and (A₀ − A₁)·(B₀ + 2·B₁)ᵀ. The kernel is fastest on
[a difference times a share of three bits](real-genotypes-and-spares.md). Two spares must differ in x, in y, in x·y and in x/y. So the obvious second
spare, (A₀ − A₁)·(B₀ + B₁)ᵀ, is ruled out: with the first it cannot recover C₀₀ and C₁₁. A weight of 2 costs nothing, since B₀ + 2·B₁ is at most 6. Each side
has only one difference, so the third and fourth spares multiply bytes.

**One product for both primes.** A spare's weights are the same integers under each prime, so it multiplies over the integers and reduces twice.
The heaviest spares could overflow, from about 22,000 markers on, so `encode.reply` takes as many markers at a time as cannot overflow.
For the default spares that is 44 million.

"""Single bugs in the code that makes a table, each with a job of `jobs.py` whose result it spoils."""

import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

import kinmul
from kinmul.arithmetic import kernel


@dataclass(frozen=True)
class Mutant:
    file: str
    text: str
    instead: str
    job: str

    def install(self, folder: Path) -> dict[str, str]:
        """Copies the package into `folder` with this bug. Returns the environment that runs the copy."""
        package = shutil.copytree(Path(kinmul.__file__).parent, folder / "kinmul")
        code = (package / self.file).read_text()
        assert code.count(self.text) == 1, f"{self.file} has changed: say here where the bug goes now"
        (package / self.file).write_text(code.replace(self.text, self.instead))
        if self.file.endswith(".h"):
            (library,) = package.glob("arithmetic/kernel/_compiled*")
            unused = "avx512.c" if kernel.name() == "avx2" else "avx2.c"  # it would double the time
            sources = [path for path in package.glob("arithmetic/kernel/c/*.c") if path.name != unused]
            subprocess.run(["cc", "-O0", "-shared", "-fPIC", *sources, "-o", library], check=True)
        in_numpy = self.file == "arithmetic/kernel/portable.py"
        return {"PYTHONPATH": str(folder), **({"KINMUL_KERNEL": "numpy"} if in_numpy else {})}

    @property
    def needs_compiled_kernel(self) -> bool:
        return self.file.endswith((".h", "native.py", "library.py", "forms.py", "pairs.py"))


_BUGS = {
    "arithmetic/kernel/c/shuffles.h": {
        "offset in 13 bits": ("memcpy(&x, row + at, WIDTH)", "memcpy(&x, row + (at & 8191), WIDTH)", "rare"),
        "offset in 15 bits": ("memcpy(&x, row + at, WIDTH)", "memcpy(&x, row + (at & 32767), WIDTH)", "long"),
        "ones past a row's end": ("vec x = all(-1);", "vec x = all(0x55555555);", "common"),
        "last byte not read": ("memcpy(&x, from, count);", "memcpy(&x, from, count - 1);", "common"),
        "code 2 read as 0": ("coding[i >> 2 & 3]", "coding[i >> 2 & 1]", "common"),
        "wrong nibble": ("OP(srli_epi16)(packed, 4)", "OP(srli_epi16)(packed, 3)", "bytes"),
    },
    "arithmetic/kernel/c/weigh.h": {
        "one marker of two unpacked twice": ("coding.tables[place % 2]", "coding.tables[0]", "bytes"),
        "high limb takes the low weights": ("spread(weights + limb * stride +", "spread(weights +", "words"),
    },
    "arithmetic/kernel/c/lists.h": {
        "a carry is lost": (
            "planes[i] = old ^ carry, carry &= old",
            "planes[i] = old ^ carry, carry = all(0)",
            "rare",
        ),
        "lists padded with a marker": ("end[i] = ZEROS * UNIT", "end[i] = 0", "rare"),
        "a borrow is counted as a carry": ("= ~add_sixteen(", "= add_sixteen(", "differences"),
        "rows gain the columns' offset": ("slab.centred = NULL;", "", "centred"),
    },
    "arithmetic/kernel/c/bits/planes.h": {
        "turned twos are not put right": ("(is_king(share) ? 0 : twos)", "turned_twos", "bits"),
        "offsets ignore the other side's weights": ("* others * 2", "* 2", "bits parity"),
    },
    "arithmetic/kernel/c/bits/counting.h": {
        "lists of bits padded with a marker": ("end[i] = SLAB * listing->entry", "end[i] = 0", "bits"),
        "a counter's last carry is lost": ("half_add(to + a, carry[a])", "all(0)", "bits"),
    },
    "arithmetic/kernel/c/bits/bits.h": {
        "a sum's third bit is lost": ("= two & other_two;", "= all(0);", "bits parity"),
        "twos count once": ("listed == ONES ? 1 : 2", "1", "bits"),
        "a complement is not put right": ("if (weight < 0) own", "if (0) own", "bits parity"),
    },
    "arithmetic/kernel/c/bits/reorder.h": {
        "most weighted markers are lost": (
            "markers[order[first + i]]",
            "markers[i ? -1 : order[first]]",
            "grm screen",
        ),
    },
    "analyses/grm_screen.py": {
        "the matrix's screen drops relatives": (
            ">= -margins[0][:, None]",
            ">= -8 * margins[0][:, None]",
            "grm screen",
        ),
        "a pair's missing calls count": ("counted[:, :3, :3] =", "counted[:] =", "grm screen"),
    },
    "arithmetic/kernel/c/terms.h": {
        "lists of terms padded with a marker": ("next[i] = NO_TERMS * TERM_UNIT", "next[i] = 0", "grm"),
        "the usual term is counted twice": ("subtract(x[other + 1], x[0])", "x[other + 1]", "grm"),
        "the usual row's sums are lost": (
            "widen(usual_sums + v, x[0] ^ all(INT32_MIN))",
            "widen(usual_sums + v, all(INT32_MIN))",
            "grm",
        ),
        "lists of terms are never cut": ("+= range.spread) >> 32", "+= range.spread) >> 62", "grm rare"),
        "the least of each entry is lost": ("job->leasts[row] += leasts", "job->leasts[row] = leasts", "grm"),
        "a lane takes its neighbour's carries": (" - (upper << 32)", " & 0xFFFFFFFF", "grm"),
        "genotype 0 taken as usual": ("terms + 4 * (usual ^ change)", "terms + 4 * change", "grm"),
        "every block has the first's terms": (
            "(block * 4 * job->right->width + marker)",
            "marker",
            "grm parity",
        ),
    },
    "arithmetic/kernel/c/differences.h": {
        "a difference of two counts once": ("twos[1] & ~twos[0]", "all(0)", "differences"),
        "a weight of two counts once": ("times = abs(weight)", "times = 1", "differences"),
        "third bits of odd markers lost": (" | (sums[1] & mask), i)", ", i)", "differences"),
    },
    "arithmetic/kernel/c/lines.h": {
        "signed bytes totalled as unsigned": ("is_signed ? -128 : 0", "0", "small"),
        "only the last block counts": ("block ? line[4 * v + place] :", "0 ? line[4 * v + place] :", "small"),
    },
    "arithmetic/kernel/c/tile.h": {
        "fields overflow": ("BIAS = 64, ", "BIAS = 4, ", "common"),
        "borrow of a limb is lost": ("OP(srai_epi16)(low, 15)", "all(0)", "words"),
    },
    "arithmetic/kernel/c/product.h": {
        "complement of two bits for three": ("? 7 : 3", "? 3 : 3", "differences"),
        "last slab skipped": (
            "at < width && !stopped(p)",
            "at + span < width && !stopped(p)",
            "common",
        ),
    },
    "arithmetic/kernel/c/side.h": {
        "turning is not put right": ("if (slab.turned) side->offsets", "if (0) side->offsets", "turned"),
        "centring is not put right": ("if (slab.centred) x &=", "if (0) x &=", "centred"),
        "totals of one slab only": ("side->totals[row] += (", "side->totals[row] = (", "missing"),
    },
    "arithmetic/kernel/c/field.h": {
        "negative residues": ("add(x, OP(srai_epi32)(x, 31) & field.prime)", "x", "spares"),
    },
    "arithmetic/kernel/c/combine.h": {
        "sign spills into the next piece": ("(low & all(0xFFFF)) |", "low |", "spares"),
    },
    "arithmetic/kernel/c/residues.h": {
        "wrong inverse of a prime": (
            "inverse_of(primes[j], primes[i])",
            "inverse_of(primes[i], primes[j])",
            "bytes",
        ),
        "negative raw entries are lost": (
            "count - at), INT32_MAX)",
            "count - at), INT32_MAX - 1)",
            "raw missing",
        ),
        "inverse is transposed": ("matrix[row * size + i] = x <", "matrix[i * size + row] = x <", "spares"),
    },
    "arithmetic/kernel/operand.py": {
        "dosage counts carriers": (
            "DOSAGE: GenotypeCoding = (0, 1, 2, 0)",
            "DOSAGE: GenotypeCoding = (0, 1, 1, 0)",
            "common",
        ),
        "a packed product is too small to be searched": (
            "DOSAGE: GenotypeCoding = (0, 1, 2, 0)",
            "DOSAGE: GenotypeCoding = (0, 1, 1, 0)",
            "above",
        ),
        "filler counts": (
            "DOSAGE: GenotypeCoding = (0, 1, 2, 0)",
            "DOSAGE: GenotypeCoding = (0, 1, 2, 1)",
            "rare",
        ),
        "missing calls count as called": (
            "CALLED: GenotypeCoding = (1, 1, 1, 0)",
            "CALLED: GenotypeCoding = (1, 1, 1, 1)",
            "missing",
        ),
        "homozygotes for heterozygotes": (
            "HETEROZYGOUS: GenotypeCoding = (0, 1, 0, 0)",
            "HETEROZYGOUS: GenotypeCoding = (0, 0, 1, 0)",
            "kinship",
        ),
    },
    "arithmetic/kernel/library.py": {
        "width rounded down": ("self.width = (markers + 3) // 4", "self.width = markers // 4", "common"),
        "one row of each chunk repeated": (
            "address(part), part.strides[0], len(part)",
            "address(part), 0, len(part)",
            "rare",
        ),
        "blocks not interleaved": (".reshape(len(blocks), -1).T.ravel()", ".ravel()", "bytes"),
    },
    "arithmetic/kernel/forms.py": {
        "sums run too long": ("_run(2 * reaches[0] * reaches[1])", "_run(2 * reaches[0])", "words"),
    },
    "arithmetic/kernel/native.py": {
        "missing calls have terms": (
            "by_code[block, :markers, :3, :3] = each",
            "by_code[block, :markers, 1:, 1:] = each",
            "grm",
        ),
        "large terms are taken for small": ("_SMALL_TERMS = 1 << 30", "_SMALL_TERMS = 1 << 40", "grm rare"),
        "one weight of two": ("u * v % prime", "v % prime", "block by block"),
        "limbs of seven bits": (
            "else limbs) * 8",
            "else limbs) * 7",
            "words",
        ),
    },
    "arithmetic/kernel/portable.py": {
        "markers misread in numpy": ("np.array([0, 2, 4, 6])", "np.array([0, 2, 4, 4])", "rare"),
        "float32 rounds": ("SLAB * largest < 1 << 24", "SLAB * largest < 1 << 53", "spares"),
        "only the last block's terms in numpy": ("chosen += by_code", "chosen = by_code", "grm parity"),
        "slabs overlap": ("min(start + SLAB, markers) + 3", "min(start + SLAB, markers) + 4", "common"),
        "lower bound forgotten": (
            "remainder(value - low, modulus) + low if low else value",
            "value",
            "missing",
        ),
    },
    "arithmetic/coding/encode.py": {
        "raw entries in 16 bits": (
            "WIDE, stop).view(np.int32)",
            "65521, stop).astype(np.int32)",
            "long parity",
        ),
        "A's coding for B on the grid": ("[1], codings[1])", "[1], codings[0])", "raw missing"),
        "A's weights of terms lost": ("stop) * np.int64(weight)", "stop)", "grm parity"),
        "terms of the first span for all": ("terms[start:end] *", "terms[: end - start] *", "grm rare"),
        "weighted terms are cut to 16 bits": (
            "(each + modulus // 2) % modulus - modulus // 2",
            "each.astype(np.int16)",
            "grm textbook",
        ),
        "A's coding for B": ("codings[side],", "codings[0],", "missing"),
        "a spare's weights lose their signs": (
            "return residue - (residue > prime // 2) * prime",
            "return min(residue, prime - residue)",
            "parity",
        ),
        "signs of weights lost": (
            "return residue - (residue > prime // 2) * prime",
            "return min(residue, prime - residue)",
            "spares",
        ),
        "the first prime's weights for all": (
            "[product(code.vectors(point, prime), prime,",
            "[product(code.vectors(point, primes[0]), prime,",
            "bytes",
        ),
    },
    "arithmetic/coding/code.py": {
        "blocks in the wrong order": ("np.outer(v, u)", "np.outer(u, v)", "spares"),
    },
    "arithmetic/coding/decode.py": {
        "blocks transposed": ("j, i = divmod(index, code.p)", "i, j = divmod(index, code.p)", "spares"),
        "pieces in the wrong order": (
            "reshape(-1) for point in points]",
            "reshape(-1) for point in points[::-1]]",
            "words",
        ),
        "a lone mixed block is not solved": ("if len(mixed):", "if len(mixed) > len(points):", "spares"),
        "another block is decoded": ("[[j * code.p + i]]", "[[i * code.q + j]]", "parity"),
        "a block's replies in the wrong order": (
            "for each in points]",
            "for each in points[::-1]]",
            "parity",
        ),
        "a block from one prime": (
            "recombine(residues, list(pieces), low, block)",
            "recombine(residues[:1], list(pieces)[:1], low, block)",
            "long parity",
        ),
        "a block's lower bound forgotten": (
            "list(pieces), low, block)",
            "list(pieces), 0, block)",
            "parity missing",
        ),
        "one prime only": (
            "kernel.recombine(residues, list(pieces), low, tile",
            "kernel.recombine(residues[:1], list(pieces)[:1], low, tile",
            "long",
        ),
    },
    "planning/geometry.py": {
        "every raw block is the first": ("bands.start + block)", "bands.start)", "raw"),
        "every band is the first": (
            "range(band * plan.tile_shape[side], (band + 1) * plan.tile_shape[side])",
            "range(0, plan.tile_shape[side])",
            "common",
        ),
        "blocks overlap": ("block * height for", "block * (height - 1) for", "rare"),
    },
    "planning/plan.py": {
        "tiles at the wrong points": (
            "row % self.p * self.q + column % self.q",
            "column % self.q * self.p + row % self.p",
            "raw",
        ),
        "too few primes": ("> self.high - self.low:", "> (self.high - self.low) // 16:", "long"),
    },
    "analyses/storage.py": {
        "entries stored in 16 bits": ("(laid_out, b", '(laid_out.astype("<u2").astype("<i4"), b', "long"),
    },
    "analyses/screen.py": {
        "the screen adds the missing calls": ("(norm_a - lost_a)", "(norm_a + 9 * lost_a)", "screen parity"),
        "the screen loses a column": (
            "        if within:",
            "        kept &= j > 0\n        if within:",
            "screen",
        ),
    },
    "analyses/sampling.py": {
        "the cut has the wrong sign": (
            "(min(cut, 1 << 60) // 2 - each)",
            "(-9 * cut - each)",
            "sampled parity",
        ),
        "the gather loses a bit": ("= copy[:, source]", "= copy[:, source] | 0xAA", "sampled"),
    },
    "arithmetic/kernel/pairs.py": {
        "a recount skips its last byte": ("len(some), width,", "len(some), width - 1,", "screen"),
    },
    "worker/tasks/screening.py": {
        "the other products in reverse": ("context, others,", "context, others[::-1],", "crowded"),
        "a recount takes the first band": (
            "range(first, first + size)",
            "range(size)",
            "screen parity",
        ),
    },
    "analyses/grm.py": {
        "frequencies count the missing calls": ("counts[:, :3].sum(axis=1)", "counts.sum(axis=1)", "grm"),
        "the variance is twice as large": ("(2 * called - copies) / 2", "(2 * called - copies)", "grm"),
        "weights are lost": ("products *= weights", "products *= weights > 0", "grm groups"),
    },
    "arithmetic/kernel/gathering.py": {
        "a group's last marker is lost": (
            "order[: len(some)] = some - start",
            "order[: len(some) - 1] = some[:-1] - start",
            "grm groups textbook",
        ),
    },
    "analyses/terms.py": {
        "a limb's borrow is lost": ("rest = higher", "rest = rest >> limb_bits", "grm rare"),
        "terms lose their last bits": (
            "* 2.0**fraction_bits).astype(np.int64)",
            "* 256).astype(np.int64) << fraction_bits - 8",
            "grm",
        ),
    },
    "planning/planner.py": {
        "sums of terms are never negative": (
            "CALLED, -bound, bound, limb)",
            "CALLED, 0, bound, limb)",
            "grm parity",
        ),
    },
    "worker/inputs/rows.py": {
        "rows in reverse": (
            "step) : span.stop - index * step])",
            "step) : span.stop - index * step][::-1])",
            "common",
        ),
    },
    "worker/tasks/packing.py": {
        "the maker's search drops entries": (":], minimum, room)", ":], 2 * minimum, room)", "above"),
    },
    "worker/tasks/gathering.py": {
        "raw replies are not reduced": ("(entries % prime).astype(", "entries.astype(", "long parity"),
    },
    "worker/tasks/products.py": {
        "a raw reply's codings swapped": (
            "(each.left, each.right), group.",
            "(each.right, each.left), group.",
            "raw missing",
        ),
    },
    "worker/tasks/multiplying.py": {
        "a parity has only its last span": ("if markers.start else", "if False else", "spans"),
        "a piece from the wrong place": ("bands[1].index(column) * width", "0", "rare"),
    },
}
MUTANTS = {name: Mutant(file, *bug) for file, bugs in _BUGS.items() for name, bug in bugs.items()}

# Kinship takes these counts beside the products, where Freivalds' test does not reach.
MISCOUNT = Mutant("arithmetic/kernel/c/sums.h", "counts[code] += tally", "counts[code] = tally", "kinship")

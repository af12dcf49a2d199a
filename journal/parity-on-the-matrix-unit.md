# Cheaper parity, and AMX

**The problem.** [Lists of single bits](one-bit-lists.md) grow with the blocks that a share mixes, so a parity cost 3.1 to 3.7 raw tiles. The dense relationship matrix had gained nothing.

Figures are CPU milliseconds for 1,024² x 60,000 common variants on one thread of a busy Xeon with AMX. A raw tile takes 65 to 90 there. The matrix unit's own speed varies twofold:
a bare loop of as many multiply-adds took 28 to 67. We take that for the core's other thread, which we could not see.

| change, by itself | before | after | floor |
| --- | --- | --- | --- |
| a spare's tile on AMX (`c/amx.h`) | 200 to 255 | 60 to 100 in fast spells, and 130 to 170 in slow ones | the bare loop; we are at 2 to 2.7 times that |
| a raw 2,048² x 512 on AMX | 11.7 | 7.5 | 2.7 to 4 |
| a raw 256² on AMX | 9.8 | 4.5 | |
| the dense matrix as five products of bytes | 913 | 700 | |
| and with only missing calls listed beside them | 769 | 366 | five bare loops |
| the same with 1% missing | 1,043 | 714 | |
| without AMX: the first spare of 2 x 2 lists the difference, and not each block | 254 | 223 | about 90 for its entries |

So with AMX a parity of any small weights costs 0.9 to 2 raw tiles, and the screens take the same path. **Without it a parity still costs 2.7 to 3.** On AVX2 the new lists only equal the two-bit form (472 against 441), which stays the choice there.

**The dense matrix.** Its terms are linear in the left genotype but for their rounding. So they are a column's constant, the genotype times four bytes, and one byte for the twos. The bits are the same.
Terms that are cut into limbs are not linear, take nine bytes, and stay with the lists: so rare variants gain nothing. Nor do its spares, nor any machine without AMX.

## What lost

| option | outcome |
| --- | --- |
| AMX for large raw tiles | 97 to 160 against 74 to 93. We had expected it to triple them. |
| AMX for lookups of 8 or 32 people | 19 and 22 against 11 and 17. Unpacking the long side is most of it. |
| Slabs of 1,280 or 2,048 markers; bands of 256 or 512 rows | Within the noise, or slower. |
| Listing the difference for the second spare too | 249 against 242. The third bit of its sum is not rare. |
| Two differences listed together | 253 against 223. |
| Other points for the code | Not built. Every weight of a spare must be non-zero, and ±1 already gives the shortest lists. |

We reckoned that listing the difference would gain 1.45 times, and it gained 1.14. Half of its time is the innermost loop, with 2.6 times a raw tile's entries, and an eighth goes into making each list twice.

**The raw tile's roofline** has not moved. On this Xeon the innermost loop is 55% of it, lists 15%, planes 9% and tables 6%. It does 700 to 1,000 G multiply-adds a second, where the 5,590 was a Zen 5's.

#!/bin/bash
# Races variants of the kernel for sums of terms: bash race.sh avx2 "wide 4 32 4 512" "narrow 4 16 4 256" ...
# The numbers are TERM_PANEL, TERM_RUN, TERM_GROUP and TERM_SLAB. "narrow" has 16-bit entries (narrow.patch).
here=$(realpath "$(dirname "$0")") scratch=$(mktemp -d) path=$1
shift
for variant in "$@"; do (
    read -r kind panel run group slab <<<"$variant"
    mkdir "$scratch/$variant" && cd "$scratch/$variant" || exit
    git -C "$here/../.." archive e42e8f0:src/kinmul/kernel/c | tar -x # the last with sums of 32 bits
    [ "$kind" = narrow ] && patch -sp1 <"$here/narrow.patch"
    sed -i -E "s/(TERM_PANEL =)[^,]*/\1 $panel/; s/(TERM_RUN =)[^,]*/\1 $run/" terms.h
    sed -i -E "s/(TERM_GROUP =)[^,]*/\1 $group/; s/(TERM_SLAB =)[^,]*/\1 $slab/" terms.h
    cc -O2 -I. -DKERNEL="\"${path%vnni}.c\"" -DSUM_TERMS="${path}_sum_terms" "$here/race.c" -lm -o race
) & done
wait
for variant in "$@"; do echo "$variant:$("$scratch/$variant/race")"; done
rm -r "$scratch"

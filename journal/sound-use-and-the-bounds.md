# Sound use and the new bounds

The fixes of S4 to S11 bound what one user can take. Sound use must not meet those bounds. This was tried on one machine of 32 cores, which other work kept at a load of 80 to 200, so the times say little.
The cluster had six workers of one core, two coordinators and the single store. The limits were the defaults, except for smaller caches in all but the burst. **Nothing was refused**, so there was nothing to compare with fe26d86.

| what | result |
| --- | --- |
| **A tenfold burst.** `benchmarks.traffic --jobs 200 --seconds 60 --burst 20:40 --scale 0.03 --markers 6000`: 40 researchers, and one more who submits 600 jobs in 20 s | 806 of 806 tables were right in every entry. The burst's jobs took up to 105 s, and the others' up to 20 s. The burst's requests were often told to wait behind their user's earlier ones, and the client repeated them. |
| **40 researchers at once.** Each uploads about 1,150 x 60,000 from a bed file, shares it, counts it, filters it, and submits two products and a kinship job. | None met an error, and all 80 products were exact. It took 195 s. |
| **The largest cohort**, 200,000 x 60,000, from a bed file of 3 GB, with IDs and families of 65 characters together and all markers' labels | It was uploaded in 94 s. Its labels were read, its markers were counted, and a filtered cohort of 10,000 of its samples was made. Its product with 400 samples was exact. |
| Its kinship with itself above 0.4, in 12,403 tiles | It was accepted, ran, and had tiles archived. It was then deleted. |
| Its product with itself, and its relationship matrix | Both were accepted, and waited for room with the true reason. The disk had 53 GB free, and they needed 3 GB and 119 GB more. |

Not tried: running those last three to their end and reading their manifests, a cohort of 200,000 markers, the replicated store, and TLS.
The runs were made before the front of N17, the proofs of N19, and the fixes N146 to N154.

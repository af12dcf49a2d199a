# Reading a done table by bundles

## The problem

Before its first block, the client fetched a manifest of every tile and every sample ID. It then had URLs signed, and made one request for each tile.

"""Finishing a tile of PC-Relate from its coded product: by its maker, and in `check/` by its checker.

Each reads the job's model of ancestry, screens the tile's pairs, and sums those that are left.
"""

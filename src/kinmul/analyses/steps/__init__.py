"""Analyses that are several products of the genotypes with thin matrices, each made from the one before.

Such an analysis is a generator. It yields a `Step`, and is sent that product once it has been checked. It
does no I/O, and must give the same bits on every CPU: so on floats it uses only `arithmetic/thin/dense.py`,
and +, −, ×, ÷ and square roots entry by entry.
"""

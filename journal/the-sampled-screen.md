# The sampled screen

`analyses/sampling.py` states the bound and its proof. The measurements follow once they are made.

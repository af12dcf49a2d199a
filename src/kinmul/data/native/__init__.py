"""The loops of reading that are written in C. Each has a twin in numpy, for installs without a compiler."""

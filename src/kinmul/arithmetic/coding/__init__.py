"""Pure algebra: fields, codes, encoding and decoding."""

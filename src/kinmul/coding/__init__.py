"""Pure algebra: fields, codes, decoding and the check."""

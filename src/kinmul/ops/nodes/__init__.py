"""One supervisor for each role of `kinmul node`."""

"""`kinmul verify`: rechecking a saved result against the researcher's own files."""

"""Opening a user's files and arrays as cohorts, and filtering and aligning them."""

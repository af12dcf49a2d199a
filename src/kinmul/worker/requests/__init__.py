"""Work that belongs to no job: confirming uploads, deriving cohorts and searching tables."""

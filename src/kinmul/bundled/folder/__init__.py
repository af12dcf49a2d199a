"""The store on one machine: a file for each object, served through the part of S3 that kinmul uses."""

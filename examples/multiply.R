# Rscript multiply.R york leeds table.tsv: multiplies two stored cohorts over plain HTTP.
# On Debian: apt-get install r-cran-httr r-cran-jsonlite r-cran-digest r-cran-rcpp libblosc-dev g++ make
arguments <- commandArgs(trailingOnly = TRUE)
url <- strsplit(Sys.getenv("KINMUL_URL"), ",")[[1]][1]
if (nzchar(Sys.getenv("KINMUL_CA"))) httr::set_config(httr::config(cainfo = Sys.getenv("KINMUL_CA")))

api <- function(verb, path, body = NULL) {
  token <- httr::add_headers(Authorization = paste("Bearer", Sys.getenv("KINMUL_TOKEN")))
  response <- httr::VERB(verb, paste0(url, "/v1", path), token, body = body, encode = "json", httr::timeout(90))
  answer <- httr::content(response, "parsed")
  if (httr::http_error(response)) stop(answer$message)
  answer
}

# A chunk is little-endian int32, row by row, compressed by Blosc.
Sys.setenv(PKG_LIBS = "-lblosc")
Rcpp::cppFunction(includes = "#include <blosc.h>", "IntegerVector expand(RawVector chunk, int entries) {
  IntegerVector out(entries);
  if (blosc_decompress_ctx(chunk.begin(), out.begin(), 4L * entries, 1) != 4L * entries) stop(\"bad chunk\");
  return out;
}")

# The first of the store's copies that has the manifest's hash.
fetch <- function(job, number, hash) {
  for (copy in api("POST", paste0(job, "/urls"), list(chunks = list(number)))$urls[[1]]) {
    bytes <- tryCatch(httr::content(httr::GET(copy, httr::timeout(90)), "raw"), error = function(e) raw())
    if (digest::digest(bytes, "blake3", serialize = FALSE) == hash) return(bytes)
  }
  stop("no intact copy of chunk ", number)
}

# If calls are missing, each entry is summed over the markers called in both samples.
report <- api("POST", "/jobs", list(a = arguments[1], b = arguments[2], missing = "pairwise"))
job <- paste0("/jobs/", report$id)
while (report$state %in% c("queued", "running")) report <- api("GET", paste0(job, "?wait=30"))
if (report$state != "done") stop("the job is ", report$state, ": ", report$error)

manifest <- api("GET", paste0(job, "/manifest"))
size <- unlist(manifest$chunk_shape)
grid <- unlist(manifest$grid)
table <- matrix(NA_integer_, grid[1] * size[1], grid[2] * size[2])
for (name in names(manifest$chunks)) {
  number <- as.integer(name)
  entries <- matrix(expand(fetch(job, number, manifest$chunks[[name]]), prod(size)), size[1], byrow = TRUE)
  rows <- number %/% grid[2] * size[1] + seq_len(size[1])
  columns <- number %% grid[2] * size[2] + seq_len(size[2])
  table[rows, columns] <- entries
  if (manifest$symmetric) table[columns, rows] <- t(entries)
}
table <- table[seq_len(manifest$shape[[1]]), seq_len(manifest$shape[[2]]), drop = FALSE]
if (manifest$transposed) table <- t(table)

# An IID need be unique only within its family.
named <- function(samples, families) {
  if (is.null(samples)) return(NULL)
  ids <- unlist(samples)
  if (anyDuplicated(ids) && !is.null(families)) ids <- paste(unlist(families), ids, sep = ":")
  ids <- enc2utf8(ids)
  Encoding(ids) <- "unknown" # so that they are written as UTF-8 in any locale
  ids
}
dimnames(table) <- with(manifest, list(named(row_samples, row_families), named(column_samples, column_families)))
draft <- paste0(arguments[3], ".partial") # so that an interruption leaves no short table under the real name
options(warn = 2) # R only warns if the disk refuses the last of a file
write.table(table, draft, sep = "\t", quote = FALSE, col.names = NA)
stopifnot(file.rename(draft, arguments[3]))

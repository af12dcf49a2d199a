# N366: Variables in a node's environment decide where genotypes go

Status: fixed. Found by a reviewing model.

**How it showed.** With `AWS_ENDPOINT_URL_S3` set, a node wrote to that endpoint and not to the configured one. `AWS_SESSION_TOKEN` was sent with kinmul's own key. While fixing that, we found that `HTTP_PROXY` and `ALL_PROXY` diverted the same requests.

**Cause.** obstore starts from the environment, and our arguments replaced only the options that we named. Its HTTP library, and httpx in the upload guard, obey the proxy variables.

**Fix.** `store/connection.py` makes every connection to the bucket. It takes all `AWS_*` variables from the process's native environment first, and names a proxy for no host, which switches off the search for one. A proxy is now the setting `external.store_proxy`.

**Not chosen.** Naming every option leaves those that obstore adds later, and some, such as the token, have no value that means "none". Removing the variables for a moment and putting them back would race with other threads.

**Cost.** A site whose nodes reached the bucket through `HTTPS_PROXY` must set `external.store_proxy`. One that had objects encrypted by `AWS_SERVER_SIDE_ENCRYPTION` must make that the bucket's default. Researchers' clients still obey their own proxy variables.

**Test.** `tests/buckets/test_environment.py`.

# N163: A stranger's relay that is bound to an interface gets the token

Status: fixed. Found by a testing model.

**How it showed.** For a socket with `SO_BINDTODEVICE`, which any account may set, the kernel named no owner. [N19](N19-an-impostor-at-a-stopped-nodes-port.md)'s check then took it for the user's own proxy.

**Cause.** The question to the kernel named no interface, and so matched no socket that is bound to one.

**Fix.** It is asked for each interface in turn, and the connection's own socket counts before any listener.

**Cost.** None that was noticed. Only connections through a proxy ask.

**Test.** `test_the_kernel_names_the_account_at_the_other_end` in `tests/ops/test_impostors.py`.

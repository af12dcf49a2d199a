# R3292: Two faulty machines, or whoever takes over a worker, can get a wrong result accepted

Status: open, as an accepted limit. Found by reading, and never shown.

**What could happen.** One machine makes a wrong tile, and the machine that checks it passes it. That takes two machines that are faulty at once, or a pool of one machine that is faulty as a whole.
Whoever takes over one worker controls both, since Ray lets any node run code on all others ([N1202](N1202-a-worker-holds-the-stores-key.md)).

**Why it stays.** A further checker would only raise the number of faulty machines by one, and replacing Ray was decided against. `kinmul verify` finds such a result on the user's own machine.

**Test.** None yet.

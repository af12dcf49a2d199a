"""The product of a.bed and b.bed through the Python client. Prints the job's ID."""

import kinmul

kinmul.multiply("a.bed", "b.bed", client=(client := kinmul.connect())).save("ours.npy")
print(client.jobs(limit=1)[0].id)

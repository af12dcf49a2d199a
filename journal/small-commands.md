# What a small command waits for

**The problem.** Two bed files of 2,000 x 60,000 took 1.6 s to a .npy, where the aim is 1 and the kernel's share 0.07. QC of a pgen took four times as long as plink2's.
Earlier guesses came from subtraction, so this time each request and stage of the client was stamped with the time.

## A pgen stays two bits a call

pgenlib gives a byte for each call. kinmul ran it in a second process, which imported numpy again, packed the bytes, and sent them and the labels through a pipe. QC then transposed all of it, only to count.
But a pgen's hard calls have kinmul's own codes. A record is those codes, or one bit a sample, or a constant, or an earlier record, and then a list of exceptions. That is 100 lines of C.

So files without dosages are decoded in the command's own process, and QC counts them marker by marker like a bed. pgenlib still reads dosages, and judges any file whose index does not add up.
The price is a parser that no process boundary guards. Every read goes through one bounds check; two million random pairs of records passed AddressSanitizer; and the tests hold each form of record, and 1,589 damaged files, against pgenlib.

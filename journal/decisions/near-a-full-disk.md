# Near a full disk

History is kept for an absent archive or application, so disks can fill, and like disks fill together. A node used to run at full rate into its reserve and stop, and with it the chain.

A validator now stops admitting 2 GiB earlier. Once all do, only empty heights are written, which leaves hours where there were seconds.

- **It stays ready.** If `/readyz` failed on every validator at once, a load balancer would end reads too. The Go client goes by `admitting`.
- **It takes hand-offs.** They would reach its disk through another lane, two seconds later, and it would be blamed for them.
- **The reserve is noted when a disk runs low,** and not only at a stop. Otherwise each restart would halve it, and admit again.
- **Disks are found by device number,** three levels down. Looking only at `data` let a disk at `data/history` run to nothing.

A lone validator with a small disk still stops, since others' lanes fill it. Letting it slow the others would give a faulty one the same power.

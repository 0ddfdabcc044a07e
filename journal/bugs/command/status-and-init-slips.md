# Three slips of `status` and `init`

**Found by** a model-run test of the operator's tools at 35f00689.

| Find | How it showed, and why | Fix | Test |
|---|---|---|---|
| wrench-3 | `status` distrusted its own node if `api.pem` had a byte order mark, since it found no name in the file. | It reads the file as the node does. | `TestStatusReadsItsNodesCertificateAsTheNodeDoes` |
| wrench-4 | From a client's home, `status --wait` waited for a removed validator, since it fetched no links. At its timeout it counted a probe that was cut short. | If some node is ready, it verifies the newest height, and again every 5 s of a wait. That can take 5 s more. | `TestStatusDoesNotWaitForARemovedValidator` |
| wrench-5 | `init` failed at an existing `keys/operator.address` after it had written keys, and then refused the home. | It takes that address as the operator. It refuses a bad one, another `--operator`, or an operator's key before it writes. | `TestInitTakesAnOperatorsAddressThatIsAlreadyThere` |

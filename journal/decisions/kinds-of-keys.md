# Keys of other kinds

## The problem

Only Ed25519 could sign. Many hardware modules and cloud services lack it, and a passkey signs P-256 inside an envelope of its own. The command's keys were plain files.

## What was built

- **A key of ECDSA goes by its hash,** so addresses, policies and locks did not change. The transaction lists the keys that sign it in a signed section, and its price follows from that section alone.
- **The seals of a file do not cover that section.** Whoever seals one does not know who else will, or who will send it. Seals without times [must cover it](../bugs/lanes/one-seal-paid-many-times.md).
- **A nonce makes the hash a point of Ed25519's prime order.** The clients refuse any other member of a policy, since it is most likely mistyped. With the nonce that guard needed no exception. Nobody knows the logarithm of such a point.
- **Only the lower s is valid,** and a passkey's client data is compared as bytes, which WebAuthn allows. Its site is not checked: the authenticator binds a key to one.
- **The command signs through any program.** `pkcs11-tool` and `openssl pkeyutl` already have the interface that it needs.
- **Encrypted keys** use Argon2id and XChaCha20-Poly1305. The address stays readable, so that only signing asks for the passphrase. New keys are plain by default, since scripts and `dev` sign unattended.

| Option | Why it lost |
|---|---|
| Load a PKCS#11 module into the command, without cgo | It makes the program dynamically linked, for every user. |
| Put the public key beside each signature, unsigned | Two copies of one transaction could then have different prices. |
| Recover the key from the signature | Modules and passkeys give no recovery bit, and it is slower. |

## Limits

The lanes weigh these signatures, but the door's shares go by bytes, before anything is parsed. So a forged one costs a node up to twenty times what its bytes suggest, until its source is penalized. `trial` offers none yet.

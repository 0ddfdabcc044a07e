# An Ed25519 key in a module could not sign over 1 KiB

A model found this at 4d36357a, as a part of outside-9. `pkcs11-tool` signs a longer input in parts, which EdDSA cannot.

For such a transaction the Go client now gives an external Ed25519 signer the 33 bytes of a shared signature's root. The tree's other leaf is the empty message, which is no transaction. That adds 33 bytes, and takes a network that has a charter. Seals were short already.

Test: `TestAModuleThatSignsOnlyShortMessagesSignsALongTransaction`.

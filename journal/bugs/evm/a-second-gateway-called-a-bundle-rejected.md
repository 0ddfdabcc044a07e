# A second gateway with the same key called a paid bundle rejected

t-pay-4, found by a model-run test of the fix for evm-9. One request reached two gateways that share a key, as behind a load balancer. The later copy was rejected for its nonce, and that gateway stored the rejection as the bundle's outcome.

A rejection for the nonce is now no outcome. The gateway says that the nonce is used, perhaps by this very bundle.

**What stays:** gateways do not share what they have stored, so a bundle that one has reported as rejected can be sent through another with the same key.

Test: `TestABundleWhoseNonceAnotherGatewayHasUsedIsNotCalledRejected`.

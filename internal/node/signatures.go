package node

import "tidewater.example/megablock/internal/lane/signature"

// chooseVerifier returns the fastest way to check signatures that the setting allows, and that passes its test on this machine.
func (n *node) chooseVerifier() signature.Variant {
	most := map[string]signature.Variant{"": signature.IFMA, "avx2": signature.AVX2, "off": signature.Library}[n.config.VectorSignatures]
	variant, err := signature.Choose(most)
	if err != nil {
		n.log.Error("a vector verifier has failed its test, and is not used: check this machine's processor and memory, and report it", "error", err)
	}
	n.log.Info("checking signatures", "with", variant)
	return variant
}

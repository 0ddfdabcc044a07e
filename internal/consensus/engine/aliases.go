package engine

import "tidewater.example/megablock/internal/consensus/engine/contract"

// The engine's side of its [contract] goes by these names.
type (
	Round = contract.Round
	Chain = contract.Chain
)

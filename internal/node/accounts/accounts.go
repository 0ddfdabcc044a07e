// Package accounts replaces a genesis's file of accounts by a peer's, if it is damaged or missing. Nothing
// reads that file after a launch, and yet an old chain's ledger needs it again for its rules 2.
package accounts

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"math"
	"os"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/base/wholefile"
	"tidewater.example/megablock/internal/history/links"
	"tidewater.example/megablock/internal/mesh"
)

// The request is an offset, and the reply the piece that begins there.
var topic = mesh.Topic{ID: 0x6f, Class: mesh.Sync, MaxBytes: pieceBytes, Followers: true}

const (
	pieceBytes   = 256 << 10
	pieceTimeout = 30 * time.Second
	// bytesPerSecond bounds what all peers together are sent.
	bytesPerSecond = 16 << 20
	// The pause between two rounds of all peers doubles from the first to the longest.
	firstPause, longestPause = time.Second, 10 * time.Minute
)

func sizeOf(g *genesis.Genesis) int { return g.Accounts.Count * len(format.Address{}) }

// Serve answers peers.
func Serve(g *genesis.Genesis, network mesh.Network) {
	rate := fair.NewRate[mesh.Peer](bytesPerSecond, pieceBytes)
	network.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) (piece []byte, err error) {
		r := codec.NewReader(request)
		offset := r.Int(math.MaxInt, "offset")
		if err := r.Close(); err != nil {
			return nil, err
		}
		waitErr := rate.Do(ctx, from, 1, func() int {
			piece, err = readPiece(g, offset)
			return pieceBytes
		})
		return piece, errors.Join(waitErr, err)
	})
}

func readPiece(g *genesis.Genesis, offset int) ([]byte, error) {
	piece := make([]byte, max(0, min(sizeOf(g)-offset, pieceBytes)))
	file, err := os.Open(g.AccountsPath())
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(piece, int64(offset))
	}
	if err != nil {
		return nil, errors.New("this node cannot read its file of accounts")
	}
	return piece, nil
}

// Mend returns once the file is whole, or ctx has ended.
func Mend(ctx context.Context, g *genesis.Genesis, sources func() []links.Source, log *slog.Logger) {
	if g.Accounts.Count == 0 || isWhole(ctx, g) || ctx.Err() != nil {
		return
	}
	log = log.With("file", g.AccountsPath())
	log.Warn("the file of the genesis accounts is damaged or missing, and this node asks its peers for it: or copy it from any other node")
	for pause := firstPause; wait.Sleep(ctx, pause) && !isWhole(ctx, g); pause = min(2*pause, longestPause) {
		for _, source := range sources() {
			if content := download(ctx, source, sizeOf(g)); format.Sum(content) == g.Accounts.Hash {
				if err := wholefile.Write(g.AccountsPath(), content, 0o644); err != nil {
					log.Error("cannot replace the file of the genesis accounts", "error", err)
					break
				}
				log.Info("replaced the file of the genesis accounts by a peer's")
				return
			}
		}
	}
}

func isWhole(ctx context.Context, g *genesis.Genesis) bool {
	file, err := os.Open(g.AccountsPath())
	if err != nil {
		return false
	}
	defer file.Close()
	sum := sha256.New()
	for err == nil && ctx.Err() == nil {
		_, err = io.CopyN(sum, file, pieceBytes)
	}
	return format.Hash(sum.Sum(nil)) == g.Accounts.Hash
}

// download returns what a peer gives for the file, which is not checked, or nil.
func download(ctx context.Context, source links.Source, size int) (content []byte) {
	for len(content) < size {
		asking, cancel := context.WithTimeout(ctx, pieceTimeout)
		piece, err := source(asking, topic, codec.AppendUint(nil, len(content)))
		if cancel(); err != nil || len(piece) != min(size-len(content), pieceBytes) {
			return nil
		}
		content = append(content, piece...)
	}
	return content
}

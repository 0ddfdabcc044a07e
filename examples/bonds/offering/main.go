// Offering gives one bonds-XS2 of Alice's to each of many made-up investors, on the network of MEGABLOCK_HOME.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// lots is how many new holders fit one leg's meter.
const lots = 50

func main() {
	investors := flag.Int("investors", 100_000, "how many")
	flag.Parse()
	if err := offer(os.Getenv("MEGABLOCK_HOME"), *investors); err != nil {
		log.Fatal(err)
	}
	fmt.Println(*investors, "investors hold the bond")
}

func offer(home string, investors int) error {
	g, err := genesis.Load(filepath.Join(home, "genesis.json"))
	if err != nil {
		return err
	}
	text, err := os.ReadFile(filepath.Join(home, "keys/accounts/alice.key"))
	if err != nil {
		return err
	}
	seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(seed) != ed25519.SeedSize {
		return fmt.Errorf("alice.key does not hold %d bytes in hexadecimal", ed25519.SeedSize)
	}
	c, err := client.New(client.Config{Genesis: g})
	if err != nil {
		return err
	}
	defer c.Close()

	var transfers []client.Transaction
	for ; investors > 0; investors -= lots {
		args := format.Values{format.Text("bonds-XS2"), format.Uint(uint64(min(investors, lots)))}
		for range min(investors, lots) {
			var investor format.Address
			rand.Read(investor[:])
			args = append(args, investor.Value(), format.Uint(1_000_000))
		}
		transfers = append(transfers, client.Transaction{Key: ed25519.NewKeyFromSeed(seed), Legs: []format.Leg{client.Leg("bonds", "transfer", args...)}})
	}
	all, err := c.SubmitAll(context.Background(), transfers)
	if err != nil {
		return err
	}
	for _, s := range all {
		if s.Receipt.Outcome.Status != format.Applied {
			return fmt.Errorf("transaction %s was %s", s.Receipt.ID, s.Receipt.Outcome)
		}
	}
	return nil
}

package main

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"strconv"
	"strings"

	"golang.org/x/time/rate"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// devTraffic is what dev --load draws from, with a random number for each N
// and a fresh reference for each #.
// It is only something to look at: cmd/trial measures.
var devTraffic = []string{
	"ledger transfer @alice USD N",
	"ledger transfer @alice EUR N",
	"ledger transfer @alice GBP N",
	"exchange trade 2 USD 10N 1",
	"exchange trade 2 GBP 10N 1",
	"lending supply CHF 10N",
	"names renew name-N 60",
	"escrow open # @alice @bob 60 0",
	"auction list # 60 0",
	"invoices issue # @alice N 60 0",
	"vesting release @alice N 0",
	"oracle report N 100N 0",
	"voting signal N 1 0",
	"notary stamp N 0x" + strings.Repeat("5e", 32) + " 0",
	"loyalty visit N 0",
	"lending flash USD 10N, exchange route 1 0 USD all 0, lending settle USD 0",
	"ledger withdraw EUR 10N, exchange swap 0 EUR all 10500, loyalty purchase N all", // about half fail the limit
	"ledger withdraw USD 2N, names extend name-N @alice 1000, escrow fund @alice N @alice @alice all",
	"ledger withdraw USD 2N, vesting fund @alice N 1000, voting vote N 0 1 all",
}

// maxLoadInFlight bounds what waits while the network is down.
const maxLoadInFlight = 10_000

// sendLoad sends so many transactions a second, or none, until ctx ends.
func (s *session) sendLoad(ctx context.Context, perSecond int) error {
	if perSecond <= 0 {
		<-ctx.Done()
		return nil
	}
	var senders []ed25519.PrivateKey
	for _, name := range fundedNames[1:] {
		key, err := loadAccountKey(s.home, name)
		if err != nil {
			return err
		}
		senders = append(senders, key)
	}
	inFlight := make(chan struct{}, maxLoadInFlight)
	for pace := rate.NewLimiter(rate.Limit(perSecond), 1+perSecond/100); pace.Wait(ctx) == nil; {
		line := strings.ReplaceAll(devTraffic[rand.IntN(len(devTraffic))], "N", strconv.Itoa(100+rand.IntN(900)))
		line = strings.ReplaceAll(line, "#", strconv.FormatUint(rand.Uint64(), 10))
		legs, err := s.accounts.readLegs(words([]string{line}))
		if err != nil {
			return err
		}
		t := client.Transaction{Key: senders[rand.IntN(len(senders))], Legs: legs}
		select {
		case inFlight <- struct{}{}:
			s.Start(ctx, client.Submission{
				Sign: func() (*format.Tx, error) { return s.Sign(t) },
				Done: func(*client.Receipt, error) { <-inFlight },
			})
		default:
		}
	}
	return nil
}

package client_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log"
	"sync"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

var (
	key ed25519.PrivateKey
	bob format.Address
)

func open() *client.Client {
	g, err := genesis.Load("genesis.json")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(client.Config{Genesis: g})
	if err != nil {
		log.Fatal(err)
	}
	return c
}

// A payment, and a read that is sure to see it, whichever validator answers.
func Example() {
	ctx, c := context.Background(), open()
	defer c.Close()

	receipt, err := c.Submit(ctx, client.Transaction{Key: key, Legs: []format.Leg{
		client.Leg("ledger", "transfer", bob.Value(), format.Text("USD"), format.Uint(100)),
	}})
	if err != nil {
		log.Fatal(err) // it names the transaction, which may yet settle
	}
	fmt.Println(receipt.Outcome, "at height", receipt.Height)

	account := client.Query{Application: "ledger", Key: format.EncodeCall("account", bob.Value())}
	answer, err := c.Query(ctx, account, client.ReadOptions{})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(format.ParseValues(answer.Value))
}

func ExampleClient_Start() {
	ctx, c := context.Background(), open()
	defer c.Close()
	if _, err := c.Sync(ctx); err != nil {
		log.Fatal(err)
	}
	payment := client.Transaction{Key: key, Legs: []format.Leg{
		client.Leg("ledger", "transfer", bob.Value(), format.Text("USD"), format.Uint(1)),
	}}
	var inFlight sync.WaitGroup
	for range 10_000 {
		inFlight.Add(1)
		c.Start(ctx, client.Submission{
			Sign: func() (*format.Tx, error) { return c.Sign(payment) },
			Done: func(_ *client.Receipt, err error) {
				if err != nil {
					log.Print(err)
				}
				inFlight.Done()
			},
		})
	}
	inFlight.Wait()
}

func ExampleClient_Megablocks() {
	c := open()
	defer c.Close()
	for block, err := range c.Megablocks(context.Background(), true, client.ReadOptions{Height: 1}) {
		if err != nil {
			log.Fatal(err)
		}
		for _, bundle := range block.Bundles {
			fmt.Println(block.Height, bundle.Tx.Sender(), bundle.Outcome)
		}
	}
}

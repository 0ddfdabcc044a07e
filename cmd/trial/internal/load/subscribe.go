package load

import (
	"context"
	"sync"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
)

// A subscriber that has failed begins again after resubscribeAfter. At the end it has finishing to read the rest.
const resubscribeAfter, finishing = time.Second, 30 * time.Second

// subscribe follows this share's part of the watched accounts until the function that it returns is called.
// That reads the rest of each history, and shows the witness all that was heard.
func (g *Generator) subscribe(ctx context.Context) (finish func()) {
	live, stop := context.WithCancel(ctx)
	ending, giveUp := context.WithCancel(ctx)
	watched := g.Workload.Watched(g.Accounts.Addresses)
	count, follow := len(watched), g.poll
	if watches := g.Workload.Watches(); watches > 0 {
		count, follow = min(watches, count), g.watch
	}
	var subscribers sync.WaitGroup
	for i := g.Share; i < count; i += g.Shares {
		subscribers.Go(func() {
			c := g.Clients[i/g.Shares%len(g.Clients)]
			if err := follow(live, ending, c, watched[i*len(watched)/count:(i+1)*len(watched)/count]); err != nil {
				g.books[0].lapse(g.Timeline.Now(), "a subscriber could not read the end of its history: "+err.Error())
			}
		})
	}
	return func() {
		stop()
		defer giveUp()
		defer time.AfterFunc(finishing, giveUp).Stop()
		subscribers.Wait()
	}
}

// poll follows the first of some accounts.
func (g *Generator) poll(live, ending context.Context, c *client.Client, accounts []format.Address) error {
	read := record.Read{Account: &accounts[0]}
	q := client.HistoryQuery{Subject: format.Subject{Account: accounts[0]}, Cursor: format.Cursor{Height: 1}, Limit: client.MaxHistoryEntries}
	for again := true; again; again = wait.Sleep(live, resubscribeAfter) {
		for e, err := range c.Subscribe(live, q.Subject, q.Cursor, client.ReadOptions{}) {
			if err == nil {
				read.History, q.Cursor = append(read.History, e.ID), e.After()
			}
		}
	}
	for read.Height == 0 {
		page, err := c.History(ending, q, client.ReadOptions{})
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			read.History = append(read.History, e.ID)
		}
		if q.Cursor = page.Next; page.Done {
			read.Height = page.Height
		}
	}
	g.Witness.Read(read)
	return nil
}

// watch follows some accounts on one stream.
func (g *Generator) watch(live, ending context.Context, c *client.Client, accounts []format.Address) error {
	var through format.Height
	heard := map[format.Address][]format.ID{}
	listen := func(ctx context.Context, enough func() bool) error {
		for activity, err := range c.Watch(ctx, accounts, through+1, client.ReadOptions{}) {
			if err != nil {
				return err
			}
			for _, e := range activity.Entries {
				for _, account := range e.Accounts {
					heard[account] = append(heard[account], e.ID)
				}
			}
			if through = activity.Height; enough() {
				break
			}
		}
		return nil
	}
	for again := true; again; again = wait.Sleep(live, resubscribeAfter) {
		_ = listen(live, func() bool { return false }) // Only the end must succeed.
	}
	end, err := c.Sync(ending)
	if err == nil && through < end {
		err = listen(ending, func() bool { return through >= end })
	}
	if err != nil {
		return err
	}
	for i, account := range accounts {
		g.Witness.Read(record.Read{Account: &accounts[i], History: heard[account], Height: through})
	}
	return nil
}

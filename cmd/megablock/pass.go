package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/printable"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wholefile"
	"tidewater.example/megablock/internal/node/config"
)

type passView struct {
	File    string    `json:"file"`
	Member  string    `json:"member"`
	Address string    `json:"address,omitempty"`
	Expiry  time.Time `json:"expiry"`
}

func (v passView) writeText(w io.Writer) {
	fmt.Fprintf(w, "pass\t%s\nmember\t%s\nexpires\t%s: the follower renews it as this command did\n", v.File, printable.Line(v.Member), v.Expiry.Format(time.DateOnly))
	if v.Address == "" {
		fmt.Fprintln(w, "feeds\tno other follower: for that, add --mesh HOST:PORT")
	} else {
		fmt.Fprintf(w, "feeds\tother followers at %s, which must lead to its mesh.listen\n", v.Address)
	}
}

func (c *cli) passCommand() *cobra.Command {
	var address string
	var cmd *cobra.Command
	cmd = c.asks(&cobra.Command{
		Use:   "pass",
		Short: "Get or renew the pass that admits this follower, with a member's credential",
		Long: "A follower with a pass finds its own sources among the validators and other followers, and no node need list it.\n" +
			"It renews the pass by itself, so leave the files of --tokens, --cert and --ca where it can read them.",
		Example: "  megablock pass --node https://validator3.example:26657 --tokens tokens --mesh node.bank.example:26656",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, s *session, _ []string) (view, error) {
		if _, err := os.Stat(c.home.ConsensusKeyFile()); err == nil {
			return nil, errors.New("this home is a validator's, which needs no pass")
		}
		p, err := fetchPass(ctx, s, address)
		if err == nil {
			err = savePassRequest(c.home, cmd.Flags(), address)
		}
		if err != nil {
			return nil, err
		}
		return passView{c.home.PassFile(), p.Member, address, p.Expiry.UTC()}, nil
	})
	cmd.Flags().StringVar(&address, "mesh", "", "the `HOST:PORT` at which other followers reach this one")
	return cmd
}

// fetchPass asks for the pass of the session's home, and saves it there.
func fetchPass(ctx context.Context, s *session, address string) (*client.Pass, error) {
	key, err := keyfile.Load(s.home.NodeKeyFile())
	if err != nil {
		return nil, fmt.Errorf("%w: make the follower first, with 'megablock init --follow'", err)
	}
	p, err := s.Pass(ctx, format.AddressOf(key), address, client.ReadOptions{})
	if err != nil {
		return nil, err
	}
	return p, wholefile.Write(s.home.PassFile(), []byte(hex.EncodeToString(p.Bytes)+"\n"), 0o644)
}

// A passRequest is the flags that a pass was asked for with. It names the member's credential, and holds none.
// A pass cannot renew itself, or one that a thief has got would outlive the credential.
type passRequest struct {
	Nodes  []string `json:"node,omitempty"`
	CA     string   `json:"ca,omitempty"`
	Cert   string   `json:"cert,omitempty"`
	Tokens string   `json:"tokens,omitempty"`
	Mesh   string   `json:"mesh,omitempty"`
}

func savePassRequest(home config.Home, flags *pflag.FlagSet, address string) (err error) {
	r := passRequest{Mesh: address}
	if r.Nodes, err = flags.GetStringSlice("node"); err != nil {
		return err
	}
	for flag, path := range map[string]*string{"ca": &r.CA, "cert": &r.Cert, "tokens": &r.Tokens} {
		if given := flags.Lookup(flag).Value.String(); given != "" {
			if *path, err = filepath.Abs(given); err != nil {
				return err
			}
		}
	}
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return wholefile.Write(home.PassRequestFile(), append(text, '\n'), 0o644)
}

// renewalTimeout bounds each of a renewal's two tries.
const renewalTimeout = 30 * time.Second

// renewPass repeats the last pass command. If its nodes give none, it asks the other validators.
func renewPass(ctx context.Context, home config.Home) error {
	var r passRequest
	text, err := usertext.ReadFile(home.PassRequestFile())
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil {
		return fmt.Errorf("it cannot tell how to ask: %w", err)
	}
	ask := func(nodes []string) error {
		s, err := openSession(home, dialFlags{nodes: nodes, ca: r.CA, cert: r.Cert, tokens: r.Tokens, timeout: renewalTimeout})
		if err != nil {
			return err
		}
		defer s.Close()
		ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
		defer cancel()
		if err = s.diagnose(ctx); err == nil { // or the client would try until the timeout
			_, err = fetchPass(ctx, s, r.Mesh)
		}
		return err
	}
	if err = ask(r.Nodes); err != nil && r.Nodes != nil && ask(nil) == nil {
		return nil
	}
	return err
}

// Package credential reads the files by which a program shows that it is a member of the nodes that it calls.
package credential

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"tidewater.example/megablock/internal/base/usertext"
)

// Files are paths, each of which may be empty.
type Files struct {
	CA          string // the certificates to trust for https, in PEM
	Certificate string // the member's, with its key
	Tokens      string // on each line a node's URL, and the token for it
	// Flag is that which named the certificate, for messages.
	Flag string
}

// Tokens are by canonical URL.
type Tokens map[string]string

// For returns the token for a node, or "".
func (t Tokens) For(url string) string {
	canonical, _ := usertext.CanonicalURL(url)
	return t[canonical]
}

// WithScheme returns a node's URL, which is plain HTTP unless it says otherwise.
func WithScheme(node string) string {
	if !strings.Contains(node, "://") {
		return "http://" + node
	}
	return node
}

// TLS returns the settings for a node that serves https.
func (f Files) TLS() (*tls.Config, error) {
	config := new(tls.Config)
	if f.Certificate != "" {
		pem, err := usertext.ReadFile(f.Certificate)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", f.Flag, err)
		}
		pair, err := tls.X509KeyPair(pem, pem)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", f.Flag, err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	if f.CA == "" {
		return config, nil
	}
	pem, err := usertext.ReadFile(f.CA)
	if err != nil {
		return nil, err
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no PEM certificate", f.CA)
	}
	return config, nil
}

// LoadTokens returns the tokens. They come from a file, since other users can read a command's arguments.
func (f Files) LoadTokens() (Tokens, error) {
	if f.Tokens == "" {
		return nil, nil
	}
	text, err := usertext.ReadFile(f.Tokens)
	if err != nil {
		return nil, err
	}
	tokens := Tokens{}
	for i, line := range strings.Split(string(text), "\n") {
		switch words := strings.Fields(line); len(words) {
		case 0:
		case 2:
			url, err := usertext.CanonicalURL(WithScheme(words[0]))
			if _, taken := tokens[url]; taken {
				err = errors.New("has a token already")
			}
			if err != nil {
				return nil, fmt.Errorf("%s, line %d: the node %w", f.Tokens, i+1, err)
			}
			tokens[url] = words[1]
		default:
			return nil, fmt.Errorf("%s, line %d: want a URL and a token", f.Tokens, i+1)
		}
	}
	return tokens, nil
}

package apicodec

import (
	"errors"
	"net/http"
	"net/netip"
	"net/url"

	"connectrpc.com/connect"
)

// WithToken returns a client that presents a member's token, unless that is empty,
// to the node at an address. It fails if the network could read the token.
func WithToken(client connect.HTTPClient, address, token string) (connect.HTTPClient, error) {
	if token == "" {
		return client, nil
	}
	u, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	if ip, _ := netip.ParseAddr(u.Hostname()); u.Scheme != "https" && !ip.IsLoopback() && u.Hostname() != "localhost" {
		return nil, errors.New("a token is sent only over https, or to a loopback address")
	}
	return bearer{client, token}, nil
}

type bearer struct {
	connect.HTTPClient
	token string
}

func (b bearer) Do(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context()) // its headers are the caller's, and may go to another node
	request.Header.Set("Authorization", "Bearer "+b.token)
	return b.HTTPClient.Do(request)
}

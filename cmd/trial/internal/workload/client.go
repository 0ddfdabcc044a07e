package workload

import "fmt"

// A Client says who decides where requests go, and when they are sent again. The zero
// value is [Even].
type Client string

const (
	// Even spreads first attempts evenly, and retries as each stream's retry says.
	Even Client = "even"
	// Shipped leaves to the public client whatever a stream does not spell out.
	Shipped Client = "shipped"
)

// ParseClient returns the client of a name.
func ParseClient(name string) (Client, error) {
	if c := Client(name); c == Even || c == Shipped {
		return c, nil
	}
	return "", fmt.Errorf("want %s or %s", Even, Shipped)
}

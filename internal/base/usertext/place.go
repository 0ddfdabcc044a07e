package usertext

import (
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

var shellNotation = regexp.MustCompile(`^~[^/]*|(?:^|/)\$\w+|\$\{\w+\}|\$\([^)]*\)|%[A-Za-z_]\w+%`)

// CheckPath refuses a path with notation that a shell would have expanded, or with space
// around it. Taken as it is, it would name a new directory.
func CheckPath(path string) error {
	if found := shellNotation.FindString(path); found != "" {
		return fmt.Errorf("%s is not expanded in %q: write the path out in full", strings.TrimPrefix(found, "/"), path)
	}
	if strings.TrimSpace(path) != path {
		return fmt.Errorf("the path %q begins or ends with a space", path)
	}
	return nil
}

// RealPath returns where an absolute path leads through symbolic links. Its end need not exist.
func RealPath(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	path = filepath.Clean(path)
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(RealPath(parent), filepath.Base(path))
	}
	return path
}

// CheckHostPort refuses anything but HOST:PORT, in which the host may be empty.
func CheckHostPort(address string) error {
	host, port, splitErr := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); splitErr != nil || err != nil || strings.ContainsAny(host, "/@$ \t") {
		return fmt.Errorf("must be HOST:PORT, not %q", address)
	}
	return nil
}

// CanonicalURL returns one spelling for all those of an API's URL.
func CanonicalURL(text string) (string, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
		return "", fmt.Errorf("must be a URL that starts with http:// or https://, not %q", text)
	}
	host, port := strings.TrimSuffix(strings.ToLower(u.Hostname()), "."), u.Port()
	if ip := net.ParseIP(host); ip != nil {
		host = ip.String()
	}
	if host == "127.0.0.1" || host == "::1" {
		host = "localhost"
	}
	if port == "" {
		port = map[string]string{"http": "80", "https": "443"}[u.Scheme]
	}
	return u.Scheme + "://" + net.JoinHostPort(host, port) + strings.TrimRight(u.Path, "/"), nil
}

// SameURL reports whether two texts spell one valid URL.
func SameURL(a, b string) bool {
	first, err := CanonicalURL(a)
	second, _ := CanonicalURL(b)
	return err == nil && first == second
}

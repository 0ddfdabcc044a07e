package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	. "tidewater.example/megablock/e2e/harness"
)

// A tab is the web page in a real browser. An exception in it, or anything that
// its security policy blocks, fails the test.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func findBrowser(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome", "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("there is no Chromium on PATH")
	return ""
}

func openTab(t *testing.T, browser, address string) tab {
	litter, err := os.MkdirTemp("", "browser") // short enough for a socket
	Check(t, err)
	t.Cleanup(func() { os.RemoveAll(litter) })
	options := append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]), chromedp.ExecPath(browser), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.StartTimeout(Patience),
		chromedp.Env("HOME="+litter, "TMPDIR="+litter))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // or it refuses to start
	}
	ctx, closeBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	Check(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 900)))

	console, drained := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(drained)
		for message, err := range console {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("in the browser: %s", message)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); <-drained })
	p := tab{t, ctx}
	p.do(chromedp.Navigate(address))
	return p
}

func (p tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, Patience)
	defer cancel()
	Check(p.t, chromedp.Do(ctx, steps...))
}

func (p tab) evaluate(script string, args ...any) string {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, Patience)
	defer cancel()
	text, err := chromedp.Run(ctx, chromedp.Evaluate[string]("String("+fmt.Sprintf(script, args...)+")"))
	Check(p.t, err)
	return text
}

// see waits until the elements that a selector picks hold some texts.
func (p tab) see(selector string, wants ...string) {
	p.t.Helper()
	seen := false
	defer func() {
		if !seen {
			p.t.Logf("the page shows %.600q", p.evaluate(`location.hash + " " + document.body.innerText.replace(/\s+/g, " ")`))
		}
	}()
	Await(p.t, fmt.Sprintf("%q in %s", wants, selector), func() bool {
		text := p.evaluate(`[...document.querySelectorAll(%q)].map(e => e.textContent).join("\n")`, selector)
		return !slices.ContainsFunc(wants, func(want string) bool { return !strings.Contains(text, want) })
	})
	seen = true
}

func (p tab) search(text string) {
	p.t.Helper()
	p.evaluate(`document.querySelector("#search input").value = ""`)
	p.do(chromedp.SendKeys("#search input", text+"\r"))
}

func (p tab) click(selector string) {
	p.t.Helper()
	p.evaluate(`document.querySelector(%q).dispatchEvent(new MouseEvent("click", {bubbles: true}))`, selector)
}

// fitsAPhone checks that the present view needs no scrolling sideways.
func (p tab) fitsAPhone() {
	p.t.Helper()
	p.do(chromedp.EmulateViewport(360, 740))
	if over := p.evaluate(`document.documentElement.scrollWidth - document.documentElement.clientWidth`); over != "0" {
		p.t.Errorf("%s is %s pixels too wide for a phone", p.evaluate("location.href"), over)
	}
	p.do(chromedp.EmulateViewport(1280, 900))
}

// proxyTo passes requests on to a node, and lets edit, unless it is nil, change the replies.
//
// It reads each request whole first. An HTTP/1 server closes a request's body when the reply begins.
// A bare ReverseProxy may not have seen that body's end by then, and if so cuts the reply off.
func proxyTo(v *Node, edit func(*http.Response) error) http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: v.API})
	proxy.ModifyResponse = edit
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		r = r.Clone(r.Context())
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(w, r)
	})
}

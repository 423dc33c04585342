// Package console is the web console: a page of plain HTML, CSS and JavaScript, and the
// JSON that it polls. Every master serves it, and passes its questions to the leader's
// package monitor. It changes nothing. Whoever mounts it decides who may see it, but
// the row browser keeps each caller to the tables that it may read.
//
// Keys and values are hostile. They leave here escaped and cut short, the page puts them
// only in text nodes, and its security policy has the browser refuse anything else.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/master/monitor"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/certs"
)

const (
	// timeout is how long a question waits for a leader, or for a tablet, before it says so.
	timeout = 3 * time.Second
	// maxQuestions bounds what people can make a master do at once. More wait their turn.
	maxQuestions = 4

	policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed web
var web embed.FS

// Mux is where the console's pages go.
type Mux interface {
	Handle(pattern string, handler http.Handler)
}

// ClientFor returns the client that acts for a visitor, with no more rights than the visitor has.
type ClientFor func(*http.Request) (*client.Client, error)

type console struct {
	clientFor ClientFor
	turns     chan struct{}
	timeout   time.Duration
}

// Mount adds the console of the cluster that c is a client of. The client needs a node's authority.
// If clientFor is nil, it acts for every visitor.
func Mount(mux Mux, c *client.Client, clientFor ClientFor) {
	if clientFor == nil {
		clientFor = func(*http.Request) (*client.Client, error) { return c, nil }
	}
	files, _ := fs.Sub(web, "web") // The name is valid.
	// Those who browse rows take turns apart, and so cannot keep an operator waiting.
	con, browser := console{clientFor, make(chan struct{}, maxQuestions), timeout}, console{clientFor, make(chan struct{}, maxQuestions), timeout}
	for pattern, handler := range map[string]http.Handler{
		"GET /{$}":          http.FileServerFS(files),
		"GET /assets/":      http.FileServerFS(files),
		"GET /api/overview": con.answer(fromLeader(c, monitor.GetOverview)),
		"GET /api/heat":     con.answer(fromLeader(c, monitor.GetHeat)),
		"GET /api/events":   con.answer(fromLeader(c, monitor.GetEvents)),
		"GET /api/tablets":  con.answer(fromLeader(c, monitor.GetTablets)),
		"GET /api/top":      con.answer(func(ctx context.Context, visitor *client.Client, _ url.Values) (any, error) { return visitor.Top(ctx) }),
		"GET /api/rows":     browser.answer(rows),
		"GET /api/plot":     console{clientFor, browser.turns, plotTimeout}.answer(plot),
		"GET /api/tables":   browser.answer(tables),
	} {
		mux.Handle(pattern, guarded(gzhttp.GzipHandler(handler)))
	}
}

func guarded(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if certs.Rebound(r, "localhost") {
			http.Error(w, "without TLS, a console on loopback answers only to localhost or an IP address", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

// question is answered with a value that becomes JSON.
type question func(ctx context.Context, visitor *client.Client, v url.Values) (any, error)

func (c console) answer(ask question) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch value, err := c.inTurn(r, ask); {
		case err == nil:
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(value) // The browser has gone.
		case errs.Is(err, errs.Denied), errs.Is(err, errs.Unauthenticated):
			http.Error(w, err.Error(), http.StatusForbidden)
		case errs.KindOf(err).Final():
			http.Error(w, err.Error(), http.StatusBadRequest)
		default:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

func (c console) inTurn(r *http.Request, ask question) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), c.timeout)
	defer cancel()
	select {
	case c.turns <- struct{}{}:
		defer func() { <-c.turns }()
		visitor, err := c.clientFor(r)
		if err != nil {
			return nil, err
		}
		return ask(ctx, visitor, r.URL.Query())
	case <-ctx.Done():
		return nil, errs.New(errs.Busy, "the console is busy: try again")
	}
}

func fromLeader[Reply any](c *client.Client, method rpc.Method[monitor.Query, Reply]) question {
	return func(ctx context.Context, visitor *client.Client, v url.Values) (any, error) {
		key, badKey := keys.Unescape(v.Get("key"))
		scale, badScale := number(v, "scale")
		before, badTime := number(v, "before")
		if err := errors.Join(badKey, badScale, badTime); err != nil {
			return nil, errs.New(errs.Invalid, "%w", err)
		}
		if visitor != c { // Only a node may ask, so the leader judges the token by another call.
			if _, err := visitor.Settings(ctx); err != nil {
				return nil, err
			}
		}
		return client.AskLeader(ctx, c, method, &monitor.Query{Scale: int(scale), Table: v.Get("table"), Key: key, Kind: v.Get("kind"), Before: before})
	}
}

func number(v url.Values, name string) (int64, error) {
	if v.Get(name) == "" {
		return 0, nil
	}
	return strconv.ParseInt(v.Get(name), 10, 64)
}

// onlyParams refuses any other. One that is misspelt would widen the answer.
func onlyParams(v url.Values, known ...string) error {
	for name := range v {
		if !slices.Contains(known, name) {
			return fmt.Errorf("there is no parameter %.40q here: there are %s", name, strings.Join(known, ", "))
		}
	}
	return nil
}

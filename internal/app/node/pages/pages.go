// Package pages is a node's HTTP address. It says who may see which page, and bounds
// what visitors can make the node hold. The pages themselves are added by others.
package pages

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/app/node/authz"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/certs"
)

// Health is the one page that is open to strangers.
const Health = "GET /healthz"

// Metrics is the page for monitors.
const Metrics = "GET /metrics"

// scrapePatience is how long a scrape waits for etcd to judge its token. Prometheus gives up after 10 s.
const scrapePatience = 3 * time.Second

// Profiles begins the paths of Go's profiles, which take as long as their visitor asks.
const Profiles = "/debug/pprof/"

// recheckEvery is how often the token of such a visitor is judged again.
const recheckEvery = time.Second

// API begins the paths of the HTTP API. Its pages need access.Known, and bound their bodies themselves.
const API = "/v1/"

// Confirmations begins the paths by which a write goes on. Some of its rows may be written by then, so the guard refuses
// none of them: that would say that nothing was. The path ends in a secret, and servers judge the write's own token.
const Confirmations = API + "writes/"

// rights has the pages that are not for the cluster's admins alone. Each right is needed on access.All.
// A page that asks only for access.Known must look at access.CallerOf itself.
var rights = map[string]access.Right{
	Metrics: access.Monitor,
	// The console's page has no data, and its row browser shows each caller its own tables.
	"GET /{$}":        access.Known,
	"GET /assets/":    access.Known,
	"GET /api/tables": access.Known,
	"GET /api/rows":   access.Known,
	"GET /api/plot":   access.Known,
}

// underAnyName has the pages that show no row or key, and that a monitor may ask for under a name of its own.
var underAnyName = map[string]bool{Metrics: true, "GET /pages": true}

// Site is a mux with a guard before it, and can list what it has.
type Site struct {
	Host    string        // The name that the node advertises.
	Aliases []string      // Other names under which it is visited.
	Certs   *certs.Folder // Nil without TLS, and then anyone may see anything.
	Keyring *authz.Keyring
	Log     *slog.Logger
	// HealthMetrics has, as metrics, what Health tells anybody. It stands in for Metrics if a token cannot be checked.
	HealthMetrics http.Handler
	// Vouch, once it is set, can accept an admin's token while the Keyring cannot reach etcd.
	Vouch atomic.Pointer[func(ctx context.Context, secret string) error]

	mux      http.ServeMux
	patterns sync.Map
}

// Handle adds a page, at any time.
func (s *Site) Handle(pattern string, handler http.Handler) {
	s.patterns.Store(pattern, nil)
	s.mux.Handle(pattern, handler)
}

// HandleFunc is Handle for a function.
func (s *Site) HandleFunc(pattern string, handler http.HandlerFunc) { s.Handle(pattern, handler) }

// List is a page that has the patterns of all.
func (s *Site) List(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	for pattern := range s.patterns.Range {
		_, _ = fmt.Fprintln(w, pattern)
	}
}

// guarded stands before every page. A program gives its token as a bearer does. A
// browser asks its user for a name and a password, of which the latter is the token.
func (s *Site) guarded() http.Handler {
	// A browser sends the password along even when another site makes the request.
	origins := http.NewCrossOriginProtection()
	origins.AddInsecureBypassPattern(Confirmations)
	return origins.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, pattern := s.mux.Handler(r)
		caller, err := s.visitor(r, pattern)
		if isSpent(r) {
			w.Header().Set("Connection", "close")
		}
		switch confirms := strings.HasPrefix(r.URL.Path, Confirmations); {
		case confirms && !strings.Contains(pattern, Confirmations):
			sendProblem(w, http.StatusBadGateway, "unknown", "this node is waiting for no such write, so its rows may or may not be written")
		case confirms && err != nil:
			s.mux.ServeHTTP(w, r)
		case pattern == "" && strings.HasPrefix(r.URL.Path, API): // A 404 would tell a writer to drop its rows.
			sendProblem(w, http.StatusServiceUnavailable, "unavailable", "this node is still starting, or is not a table server")
		case err == nil:
			if pattern != Health { // Which is quick, and says nothing of who asks.
				defer attend(r)()
			}
			if r = r.WithContext(access.WithCaller(r.Context(), caller)); !strings.Contains(pattern, API) {
				r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
			} else {
				r.Body = upload{r.Body, r.Context().Value(visitKey{}).(*visit)}
			}
			if caller.Token != nil && strings.HasPrefix(pattern, Profiles) {
				var done func()
				r, done = s.whileAdmitted(r, pattern)
				defer done()
			}
			s.mux.ServeHTTP(w, r)
		case pattern == Metrics && errs.Is(err, errs.Busy): // To refuse would make every node look dead in an outage of the masters.
			s.HealthMetrics.ServeHTTP(w, r)
		case errs.Is(err, errs.Unauthenticated):
			w.Header().Set("WWW-Authenticate", `Basic realm="Tern: any name, and a token for the password"`)
			http.Error(w, err.Error(), http.StatusUnauthorized)
		case errs.Is(err, errs.Denied):
			http.Error(w, err.Error(), http.StatusForbidden)
		default:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}))
}

// whileAdmitted returns a request that ends once its visitor would be refused the page.
func (s *Site) whileAdmitted(r *http.Request, pattern string) (_ *http.Request, done func()) {
	ctx, cancel := context.WithCancel(r.Context())
	again := r.Clone(ctx)
	go func() {
		for backoff.Sleep(ctx, recheckEvery) == nil {
			if _, err := s.visitor(again, pattern); err != nil {
				cancel()
			}
		}
	}()
	return r.WithContext(ctx), cancel
}

// sendProblem answers as the HTTP API would.
func sendProblem(w http.ResponseWriter, status int, code, text string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"code": code, "error": text}) // The visitor has gone.
}

// visitor returns who asks for a page, if they may have it.
func (s *Site) visitor(r *http.Request, pattern string) (access.Caller, error) {
	switch {
	case pattern == Health:
		return access.Caller{}, nil
	case embeddedElsewhere(r):
		return access.Caller{}, errs.New(errs.Denied, "another site may link to a node's pages, but not load them")
	case certs.Rebound(r, s.Host):
		return access.Caller{}, errs.New(errs.Denied, "without TLS, a node on loopback answers only to localhost, an IP address or its --advertise name")
	case (!underAnyName[pattern] || fromBrowser(r)) && certs.Misnamed(r, append([]string{s.Host}, s.Aliases...)...):
		return access.Caller{}, errs.New(errs.Denied, "without TLS, a node answers only to localhost, an IP address, its --advertise name or its --http-names")
	case s.Certs == nil:
		return access.Caller{}, nil
	}
	ctx := r.Context()
	if pattern == Metrics {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, scrapePatience)
		defer cancel()
	}
	caller, err := s.Keyring.Identify(ctx, r.TLS, Token(r))
	if err != nil {
		return caller, err
	}
	right, listed := rights[pattern]
	if strings.Contains(pattern, API) {
		right = access.Known
	} else if !listed {
		right = access.Admin
	}
	if caller.Token != nil && right != access.Known && caller.Check(right, access.All) == nil {
		if stale := s.Keyring.CheckFresh(ctx); stale != nil {
			if err := s.askLeader(r, caller, stale); err != nil {
				return caller, err
			}
		}
		if caller, err = s.Keyring.Identify(ctx, r.TLS, Token(r)); err != nil { // The copy may just have changed.
			return caller, err
		}
	}
	return caller, caller.Check(right, access.All)
}

// askLeader returns stale unless the leading master takes an admin's token, or knows that it has been revoked.
func (s *Site) askLeader(r *http.Request, caller access.Caller, stale error) error {
	vouch := s.Vouch.Load()
	if vouch == nil || caller.Check(access.Admin, access.All) != nil {
		return stale
	}
	if err := (*vouch)(r.Context(), Token(r)); err == nil || errs.Is(err, errs.Unauthenticated) {
		return err
	}
	return stale
}

// Token returns the one that a visitor shows, or "".
func Token(r *http.Request) string {
	_, secret, basic := r.BasicAuth()
	if !basic {
		secret = access.Bearer(r.Header.Get("Authorization"))
	}
	return strings.TrimSpace(secret)
}

// fromBrowser looks for two headers, since a script can replace the first. It cannot remove the second.
func fromBrowser(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "Mozilla/") || r.Header["Accept-Language"] != nil
}

// embeddedElsewhere reports whether a browser asks on behalf of another site's page, and not to follow a link.
// That page could not read the answer, but it could make the node scan rows or take profiles.
func embeddedElsewhere(r *http.Request) bool {
	switch r.Header.Get("Sec-Fetch-Site") {
	case "cross-site", "same-site":
		return r.Header.Get("Sec-Fetch-Dest") != "document"
	case "": // Browsers omit it for WebSockets, and for plain HTTP beyond loopback.
		origin := r.Header.Get("Origin")
		return origin != "" && origin != "http://"+r.Host && origin != "https://"+r.Host
	}
	return false
}

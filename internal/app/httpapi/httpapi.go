// Package httpapi is the HTTP API that every table server has under /v1/. Like the Bigtable gateway it is a layer
// over the native client, and acts with its caller's token. openapi.yaml defines it.
//
// Whoever mounts it must keep out strangers and the pages of other origins, as package pages does.
package httpapi

import (
	"cmp"
	"context"
	_ "embed" // For the OpenAPI file.
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// maxBodyBytes is the most that one request may write.
const maxBodyBytes = 16 << 20

// What callers can make a server hold. Package budget says who has to make way.
const (
	// maxReads is under a server's own limit, which one API's stalled reads then cannot fill.
	maxReads = 192
	// maxWrites leaves some of the address's connections to its other pages.
	maxWrites = 256
	// maxChargedBytes bounds what reads hold of large rows and answers: see package charge.
	maxChargedBytes = 128 << 20
)

//go:embed openapi.yaml
var openAPI []byte

// Mux is where the API's pages go.
type Mux interface {
	Handle(pattern string, handler http.Handler)
}

// ClientFor returns the client that acts for a caller, with no more rights than the caller has.
type ClientFor func(*http.Request) (*client.Client, error)

// Clock is the cluster's time. That of the server's machine may be wrong.
type Clock interface {
	Now() (time.Time, error)
	// Cutoff returns the timestamp before which cells with an age limit have expired.
	Cutoff(age time.Duration) int64
}

type api struct {
	life      context.Context // Ends the writes, which outlast their requests.
	clientFor ClientFor
	clock     Clock
	intake    *intake.Intake
	timed     *metrics.Calls

	reads, writes *room
	bodies        bodies
	memory        *budget.Budget

	questions sync.Map              // From secret to the *question that has been sent.
	peers     atomic.Pointer[Peers] // Nil until it has joined them.
}

// Mount adds the API, whose writes end with ctx. Until join is called, a caller must follow a redirect to the server that sent it.
func Mount(ctx context.Context, mux Mux, clientFor ClientFor, clock Clock, in *intake.Intake, timed *metrics.Calls) (join func(*Peers)) {
	a := &api{
		life: ctx, clientFor: clientFor, clock: clock, intake: in, timed: timed,
		reads: newPlaces("reads", maxReads, budget.MaxWait), writes: newPlaces("writes", maxWrites, maxWriteWait),
		bodies: newBodies(), memory: budget.New("reads of large rows", maxChargedBytes),
	}
	mux.Handle("GET /v1/openapi.yaml", a.handler("openapi", serveOpenAPI))
	mux.Handle("GET /v1/tables/{table}/rows", a.handler("rows", a.reading(readRows)))
	mux.Handle("GET /v1/tables/{table}/count", a.handler("count", a.reading(readCount)))
	mux.Handle("GET /v1/tables/{table}/latest", a.handler("latest", a.reading(readLatest)))
	mux.Handle("POST /v1/tables/{table}/latest", a.handler("latest", a.reading(readLatest)))
	mux.Handle("GET /v1/tables/{table}/series", a.handler("series", a.reading(readSeries)))
	mux.Handle("POST /v1/tables/{table}/rows", a.handler("write", a.beginWrite))
	mux.Handle("GET "+confirmPath+"{secret}", a.handler("confirm", a.confirmWrite))
	mux.Handle("POST "+confirmPath+"{secret}", a.handler("confirm", a.confirmWrite)) // As curl -X POST -L asks.
	return a.join
}

func serveOpenAPI(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(openAPI) // The caller has gone.
	return nil
}

// page answers a request, or returns the error that is to be its answer.
type page func(http.ResponseWriter, *http.Request) error

// brokenOff is the error of a page that has sent part of its answer.
type brokenOff struct{ error }

func (a *api) handler(name string, serve page) http.Handler {
	a.timed.Expect(name, unknownOutcome.code)
	for _, v := range verdicts {
		a.timed.Expect(name, v.code)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header, began := w.Header(), time.Now()
		header.Set("Cache-Control", "no-store")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'")
		err := serve(w, r)
		if err == nil {
			a.timed.Observe(name, time.Since(began), "")
			return
		}
		a.timed.Observe(name, time.Since(began), verdictOf(err).code)
		if _, begun := errors.AsType[brokenOff](err); begun {
			panic(http.ErrAbortHandler) // The connection is closed with no last chunk.
		}
		send(w, answerOf(err))
	})
}

// deputy returns the client for a caller who needs a right on the request's table.
func (a *api) deputy(r *http.Request, right access.Right) (*client.Client, error) {
	if err := access.CallerOf(r.Context()).Check(right, r.PathValue("table")); err != nil {
		return nil, err
	}
	return a.clientFor(r)
}

// enter waits for a call's turn, before its body is read. Nothing says whether its caller would send it again.
func (a *api) enter(c *call, r *http.Request, deputy *client.Client, right access.Right, patience time.Duration) (err error) {
	table, who := r.PathValue("table"), access.CallerOf(r.Context())
	c.ticket, err = a.intake.Enter(c.ctx, &intake.Call{
		Flow: intake.FlowOf(who.Identity(), []byte(table), right == access.Read), Table: deputy.KnownID(table),
		Bytes: int(min(max(r.ContentLength, 0), maxBodyBytes)), Background: who.Background(), MayBeLong: true, Patience: patience,
	})
	return err
}

type verdict struct {
	status int
	code   string
}

var verdicts = map[errs.Kind]verdict{
	errs.Unreachable:     {http.StatusServiceUnavailable, "unavailable"},
	errs.NotServing:      {http.StatusServiceUnavailable, "unavailable"},
	errs.Busy:            {http.StatusServiceUnavailable, "unavailable"},
	errs.Invalid:         {http.StatusBadRequest, "invalid"},
	errs.NotFound:        {http.StatusNotFound, "not_found"},
	errs.Exists:          {http.StatusConflict, "conflict"},
	errs.Precondition:    {http.StatusConflict, "conflict"},
	errs.Unimplemented:   {http.StatusNotImplemented, "unimplemented"},
	errs.Unauthenticated: {http.StatusUnauthorized, "unauthenticated"},
	errs.Denied:          {http.StatusForbidden, "denied"},
}

var unknownOutcome = verdict{http.StatusBadGateway, "unknown"}

func verdictOf(err error) verdict {
	return cmp.Or(verdicts[errs.KindOf(err)], unknownOutcome)
}

// problem is an error as JSON.
type problem struct {
	Line   int       `json:"line,omitempty"`
	Code   string    `json:"code"`
	Error  string    `json:"error,omitempty"`
	Failed []problem `json:"failed,omitempty"`
}

func problemOf(err error) problem {
	p := problem{Code: verdictOf(err).code, Error: err.Error()}
	if some, ok := errors.AsType[*failedLines](err); ok {
		p.Failed = some.lines
	}
	return p
}

// answerOf returns the answer that tells of an error.
func answerOf(err error) *wire.HTTPAnswer {
	answer := jsonAnswer(verdictOf(err).status, problemOf(err))
	if errs.KindOf(err).Retryable() {
		answer.RetryAfter = 1 + int(errs.From(err).RetryAfter.Seconds())
	}
	return answer
}

func jsonAnswer(status int, value any) *wire.HTTPAnswer {
	text, _ := json.Marshal(value) // The values have only strings and integers.
	return &wire.HTTPAnswer{Status: status, JSON: append(text, '\n')}
}

// send keeps a Content-Length that is set already.
func send(w http.ResponseWriter, answer *wire.HTTPAnswer) {
	header := w.Header()
	if answer.RetryAfter > 0 {
		header.Set("Retry-After", strconv.Itoa(answer.RetryAfter))
	}
	if answer.Location != "" {
		header.Set("Location", answer.Location)
	}
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", cmp.Or(header.Get("Content-Length"), strconv.Itoa(len(answer.JSON))))
	w.WriteHeader(answer.Status)
	_, _ = w.Write(answer.JSON) // The caller has gone.
}

func invalid(format string, args ...any) error { return errs.New(errs.Invalid, format, args...) }

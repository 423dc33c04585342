package httpapi

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// A request that the network or a proxy has held up looks like a new one, though its caller may have given it up and
// written something newer. So the client sends a write only as of a time when its caller was still waiting: see
// client.WithCaller. The Bigtable gateway finds that out with a PING. HTTP/1.1 has just one question that stock
// clients answer by themselves, the redirect: whoever follows one was still waiting after it was sent.

const (
	confirmPath = "/v1/writes/"
	// confirmTimeout is how long a caller may take to follow a redirect.
	confirmTimeout = 10 * time.Second
	// lastAttempts is how long a write goes on once it may ask no more. To end it at once would leave outcomes unknown.
	lastAttempts = 2 * time.Second
)

// pauses has the wait before each redirect, of which Go's client follows no more. A write needs one, another for a server
// that it has not called lately, and more only while a tablet is away. The pauses make those last through a recovery.
var pauses = [...]time.Duration{0, 0, 0, 300 * time.Millisecond, 0, 1500 * time.Millisecond, 0, 6 * time.Second, 0}

var errUnconfirmed = errs.New(errs.Unreachable, "not sent: its tablet was away or refused it for too long, or the caller was slow to follow a redirect")

// conversation is a write that lasts for several requests. At any time it has either one request, in respond, or one question that has been sent.
type conversation struct {
	api  *api
	call *call

	wanted chan struct{} // Has a token if next is not nil.
	done   chan struct{} // Closed once result and err are set.
	result any
	err    error

	mu    sync.Mutex // Guards the fields below.
	next  *question  // Not yet sent.
	asked int
}

type question struct {
	*conversation
	answered chan struct{}
	pause    time.Duration
}

// converse starts the work. The conversation ends the call.
func (a *api) converse(c *call, work func(callerWaits func(context.Context) error) (any, error)) *conversation {
	talk := &conversation{api: a, call: c, wanted: make(chan struct{}, 1), done: make(chan struct{})}
	go func() {
		defer close(talk.done)
		talk.result, talk.err = work(talk.callerWaits)
	}()
	return talk
}

// callerWaits returns nil once the caller has followed a redirect that has yet to be sent.
func (c *conversation) callerWaits(ctx context.Context) error {
	c.mu.Lock()
	if c.next == nil && c.asked < len(pauses) {
		c.next = &question{c, make(chan struct{}), pauses[c.asked]}
		c.wanted <- struct{}{}
		c.asked++
	} else if c.next == nil && c.asked == len(pauses) {
		time.AfterFunc(lastAttempts, func() { c.call.cancel(nil) })
		c.asked++
	}
	q := c.next
	c.mu.Unlock()
	if q == nil {
		return errUnconfirmed
	}
	select {
	case <-q.answered:
		return nil
	case <-ctx.Done():
		return errUnconfirmed
	}
}

// respond answers a request with the outcome, or with the next question.
func (c *conversation) respond(w http.ResponseWriter, r *http.Request) error {
	var due <-chan time.Time
	for {
		select {
		case <-c.done:
			if c.end(); c.err == nil {
				sendJSON(w, http.StatusOK, c.result)
			}
			return c.err
		case <-r.Context().Done():
			c.end()
			return errs.New(errs.Unknown, "the caller hung up during the write")
		case <-c.wanted:
			c.mu.Lock()
			due = time.After(c.next.pause)
			c.mu.Unlock()
		case <-due:
			redirect(w, r, confirmPath+c.ask())
			return nil
		}
	}
}

// redirect sends a question. Unless it has -L, curl takes any redirect for success, even with -f. So its answer is
// cut short by a byte, which makes it fail. With -L it reads no body from a connection that is about to close.
func redirect(w http.ResponseWriter, r *http.Request, to string) {
	warning := problem{Code: "unconfirmed", Error: "the rows are NOT written until you follow this redirect, as curl -L does"}
	w.Header().Set("Location", to)
	if !strings.HasPrefix(r.UserAgent(), "curl/") {
		sendJSON(w, http.StatusSeeOther, warning)
		return
	}
	text, _ := json.Marshal(warning) // It has only strings.
	text = append(text, '\n')
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)+1))
	w.Header().Set("Connection", "close")
	w.WriteHeader(http.StatusSeeOther)
	_, _ = w.Write(text) // The caller has gone.
}

// ask returns the secret by which the next question is answered.
func (c *conversation) ask() string {
	c.mu.Lock()
	q, secret := c.next, rand.Text()
	c.next = nil
	c.mu.Unlock()
	c.api.questions.Store(secret, q)
	go func() {
		select {
		case <-q.answered:
		case <-c.call.ctx.Done():
		case <-time.After(confirmTimeout):
		}
		if _, unanswered := c.api.questions.LoadAndDelete(secret); unanswered {
			c.end()
		}
	}()
	return secret
}

func (c *conversation) end() {
	c.call.cancel(nil)
	<-c.done
	c.call.end()
}

func (a *api) confirmWrite(w http.ResponseWriter, r *http.Request) error {
	found, ok := a.questions.LoadAndDelete(r.PathValue("secret"))
	if !ok {
		return errs.New(errs.Unknown, "this server is waiting for no such write, so its rows may or may not be written: "+
			"follow a redirect once, within %v, to the server that sent it", confirmTimeout)
	}
	q := found.(*question)
	close(q.answered)
	return q.respond(w, r)
}

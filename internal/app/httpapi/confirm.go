package httpapi

import (
	"context"
	"crypto/rand"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc/wire"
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
	// gathering lets the calls to a write's several servers share a redirect.
	gathering = 5 * time.Millisecond
)

// pauses has a slot for each redirect, of which Go's client follows no more. A write needs one, another for a server that it has not called
// lately or a row that is busy, and more only while a tablet is away. The pauses come before those last, and make them outlast a recovery.
var pauses = [9]time.Duration{3: 300 * time.Millisecond, 4: 1500 * time.Millisecond, 5: 6 * time.Second}

var errUnconfirmed = errs.New(errs.Unreachable, "not sent: its tablet was away or refused it for too long, or the caller was slow to follow a redirect")

// conversation is a write that lasts for several requests. At any time it has either one request, in await, or one question that has been sent.
type conversation struct {
	api  *api
	call *call

	due    *time.Timer   // Runs while next is not nil.
	done   chan struct{} // Closed once result and err are set.
	result any
	err    error

	mu    sync.Mutex // Guards the fields below.
	next  *question  // Not yet sent.
	dueAt time.Time  // Zero if next is nil.
	asked int
	paced int // Those of them that were not urgent.
}

type question struct {
	*conversation
	answered chan struct{}
}

// waitCheck asks whether a caller still waits. urgent is as in client.Caller.WaitsUrgently.
type waitCheck func(ctx context.Context, urgent bool) error

// converse starts the work. The conversation ends the call.
func (a *api) converse(c *call, work func(callerWaits waitCheck) (any, error)) *conversation {
	talk := &conversation{api: a, call: c, due: time.NewTimer(math.MaxInt64), done: make(chan struct{})}
	go func() {
		defer close(talk.done)
		talk.result, talk.err = work(talk.callerWaits)
	}()
	return talk
}

// callerWaits returns nil once the caller has followed a redirect that has yet to be sent.
func (c *conversation) callerWaits(ctx context.Context, urgent bool) error {
	c.mu.Lock()
	if c.next == nil && c.asked < len(pauses) {
		c.next = &question{c, make(chan struct{})}
		if c.asked++; !urgent {
			c.sendWithin(pauses[c.paced])
			c.paced++
		}
	} else if c.next == nil && c.asked == len(pauses) {
		time.AfterFunc(lastAttempts, func() { c.call.cancel(nil) })
		c.asked++
	}
	q := c.next
	if q != nil && urgent {
		c.sendWithin(gathering)
	}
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

// sendWithin has the next question sent after a pause, unless it is due sooner. It needs mu.
func (c *conversation) sendWithin(pause time.Duration) {
	if at := time.Now().Add(pause); c.dueAt.IsZero() || at.Before(c.dueAt) {
		c.dueAt = at
		c.due.Reset(pause)
	}
}

// await returns the outcome, or the next question. The write ends if ctx does.
func (c *conversation) await(ctx context.Context) (*wire.HTTPAnswer, error) {
	select {
	case <-c.done:
		if c.end(); c.err != nil {
			return nil, c.err
		}
		return jsonAnswer(http.StatusOK, c.result), nil
	case <-ctx.Done():
		c.end()
		return nil, errs.New(errs.Unknown, "the caller hung up during the write")
	case <-c.due.C:
		answer := jsonAnswer(http.StatusSeeOther, problem{Code: "unconfirmed", Error: "the rows are NOT written until you follow this redirect, as curl -L does"})
		answer.Location = confirmPath + c.ask()
		return answer, nil
	}
}

// respond answers the write's first request.
func (c *conversation) respond(w http.ResponseWriter, r *http.Request) error {
	answer, err := c.await(r.Context())
	if err != nil {
		return err
	}
	// Unless it has -L, curl takes any redirect for success, even with -f. So its answer is cut short by a byte, which makes it fail.
	// With -L it ignores the body. Padding makes a proxy pass on the head before it meets the break.
	if answer.Location != "" && strings.HasPrefix(r.UserAgent(), "curl/") {
		answer.JSON = append(answer.JSON, strings.Repeat("\r", 4<<10)...)
		w.Header().Set("Content-Length", strconv.Itoa(len(answer.JSON)+1))
		w.Header().Set("Connection", "close")
	}
	send(w, answer)
	return nil
}

// ask returns the secret by which the next question is answered.
func (c *conversation) ask() string {
	c.mu.Lock()
	q, secret := c.next, rand.Text()+c.api.peers.Load().ownSuffix()
	c.next, c.dueAt = nil, time.Time{}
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

var errNoSuchWrite = errs.New(errs.Unknown, "the servers are waiting for no such write, so its rows may or may not be written: "+
	"follow a redirect once, within %v", confirmTimeout)

func (a *api) confirmWrite(w http.ResponseWriter, r *http.Request) error {
	if r.ContentLength != 0 { // curl repeats a Transfer-Encoding that it was given, with no body, for which net/http would wait.
		w.Header().Set("Connection", "close")
	}
	secret, confirm := r.PathValue("secret"), a.confirm
	if peers := a.peers.Load(); !strings.HasSuffix(secret, peers.ownSuffix()) && strings.Contains(secret, ".") {
		confirm = peers.confirm
	}
	answer, err := confirm(r.Context(), secret)
	if err == nil {
		send(w, answer)
	}
	return err
}

// confirm answers one of this server's questions.
func (a *api) confirm(ctx context.Context, secret string) (*wire.HTTPAnswer, error) {
	found, ok := a.questions.LoadAndDelete(secret)
	if !ok {
		return nil, errNoSuchWrite
	}
	q := found.(*question)
	close(q.answered)
	return q.await(ctx)
}

package embedded

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/rpc/certs"
)

// Raft needs connections between two members in only one direction. But a member takes another's requests only after it
// has asked that one about runs and markers. So each member also polls the others for the questions that they cannot
// send to it. An answer is made after its question, as that to a direct call is, so no clock decides whether it is fresh.

const (
	// callbackPath answers a GET with a callback, or with nothing after pollFor. A POST has the
	// answer in its body, and the ID and the status in its query.
	callbackPath = peerPrefix + "/callback"
	// pollFor is less than the time after which the peer port ends a silent connection.
	pollFor = 3 * time.Second
	// pollPause follows a poll that has failed. It is about an election's length.
	pollPause = 500 * time.Millisecond
)

// callback is a GET that one member wants made at another's peer port.
type callback struct {
	ID, Path string
	answered chan peerAnswer
}

// peerAnswer is an http.ResponseWriter too.
type peerAnswer struct {
	status int
	body   []byte
	err    error
}

func (a *peerAnswer) Header() http.Header    { return http.Header{} }
func (a *peerAnswer) WriteHeader(status int) { a.status = status }
func (a *peerAnswer) Write(b []byte) (int, error) {
	a.body = append(a.body, b...)
	return len(b), nil
}

// poller is another member's run that has lately polled this one.
type poller struct {
	callbacks chan *callback
	until     time.Time
}

type callbacks struct {
	mu      sync.Mutex
	pollers map[memberRun]poller
	open    sync.Map // Each *callback that has no answer yet, by ID.
}

// from returns the channel that a run polls, or nil.
func (c *callbacks) from(run memberRun) chan *callback {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.pollers[run]; time.Now().Before(p.until) {
		return p.callbacks
	}
	return nil
}

func (c *callbacks) notePoll(run memberRun) chan *callback {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, now := c.pollers[run], time.Now()
	if p.callbacks == nil {
		p.callbacks = make(chan *callback)
	}
	p.until = now.Add(pollFor + pollPause)
	maps.DeleteFunc(c.pollers, func(_ memberRun, p poller) bool { return now.After(p.until) })
	if c.pollers == nil {
		c.pollers = map[memberRun]poller{}
	}
	c.pollers[run] = p
	return p.callbacks
}

// serve answers at callbackPath.
func (c *callbacks) serve(w http.ResponseWriter, request *http.Request, server *etcdserver.EtcdServer) {
	sender, run := senderOf(request, server)
	if sender == nil {
		http.Error(w, "no such member", http.StatusConflict)
		return
	}
	if request.Method == http.MethodPost {
		var answer peerAnswer
		answer.status, _ = strconv.Atoi(request.URL.Query().Get("status"))
		answer.body, answer.err = io.ReadAll(io.LimitReader(request.Body, maxMembersBytes))
		if open, found := c.open.LoadAndDelete(request.URL.Query().Get("id")); found {
			open.(*callback).answered <- answer
		}
		return
	}
	var next *callback
	select {
	case next = <-c.notePoll(memberRun{sender.ID, run}):
	case <-time.After(pollFor):
	case <-request.Context().Done():
	case <-server.StoppingNotify():
	}
	_ = json.NewEncoder(w).Encode(next)
}

// ask gets a page from another member's peer port. If that fails or is slow, it also leaves the question for the member's latest
// run to fetch.
func (p *ports) ask(ctx context.Context, other *membership.Member, path string) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	direct := make(chan peerAnswer, 1)
	go func() { direct <- p.call(ctx, other, http.MethodGet, path, nil, nil) }()
	var failure error
	select {
	case answer := <-direct:
		if answer.decisive() {
			return answer.result()
		}
		_, failure = answer.result()
		direct = nil
	case <-time.After(dialTimeout):
	}
	question := &callback{ID: rand.Text(), Path: path, answered: make(chan peerAnswer, 1)}
	p.callbacks.open.Store(question.ID, question)
	defer p.callbacks.open.Delete(question.ID)
	polled := p.callbacks.from(memberRun{other.ID, p.runs.note(other.ID.String(), 0)})
	for indirect := polled != nil; indirect || direct != nil; {
		var answer peerAnswer
		select {
		case polled <- question:
			polled = nil
			continue
		case answer = <-direct:
			direct = nil
		case answer = <-question.answered:
			indirect = false
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if answer.decisive() {
			return answer.result()
		}
		_, failure = answer.result()
	}
	return nil, failure
}

func (a *peerAnswer) decisive() bool { return a.err == nil && a.status == http.StatusOK }

func (a *peerAnswer) result() ([]byte, error) {
	if a.err != nil || a.status == http.StatusOK {
		return a.body, a.err
	}
	return nil, fmt.Errorf("another member answers %d: %.200s", a.status, a.body)
}

// call makes one request to another member's peer port, over a connection of its own and past any proxy.
func (p *ports) call(ctx context.Context, other *membership.Member, method, path string, header http.Header, body []byte) (answer peerAnswer) {
	config := p.certs.Node()
	request, err := http.NewRequestWithContext(ctx, method, certs.Scheme(config)+"://"+etcd.HostPort(other.PeerURLs[0])+path, bytes.NewReader(body))
	if err != nil {
		return peerAnswer{err: err}
	}
	maps.Copy(request.Header, header)
	response, err := new(http.Transport{DisableKeepAlives: true, TLSClientConfig: config}).RoundTrip(request)
	if err != nil {
		return peerAnswer{err: err}
	}
	defer func() { _ = response.Body.Close() }()
	answer.status = response.StatusCode
	answer.body, answer.err = io.ReadAll(io.LimitReader(response.Body, maxMembersBytes))
	return answer
}

// pollOthers has one poll open to each other member until ctx ends, and answers with its peer port's handler.
func (p *ports) pollOthers(ctx context.Context, server *etcdserver.EtcdServer, handler http.Handler) {
	var running sync.WaitGroup
	defer running.Wait()
	header := http.Header{} // As in Raft's requests.
	header.Set("X-Server-From", server.MemberID().String())
	header.Set("X-PeerURLs", server.Cfg.PeerURLs[0].String())
	poll := func(id types.ID) {
		for other := server.Cluster().Member(id); other != nil && ctx.Err() == nil; other = server.Cluster().Member(id) {
			polling, cancel := context.WithTimeout(ctx, pollFor+peerTimeout)
			answer := p.call(polling, other, http.MethodGet, callbackPath, header, nil)
			cancel()
			var question *callback
			if body, err := answer.result(); err != nil || json.Unmarshal(body, &question) != nil {
				_ = backoff.Sleep(ctx, pollPause)
			} else if question != nil {
				running.Go(func() { p.answer(ctx, other, question, header, handler) })
			}
		}
	}
	var polled sync.Map
	for ; ctx.Err() == nil; _ = backoff.Sleep(ctx, pollPause) {
		for _, m := range server.Cluster().Members() {
			if _, already := polled.LoadOrStore(m.ID, true); !already && m.ID != server.MemberID() {
				running.Go(func() { poll(m.ID); polled.Delete(m.ID) })
			}
		}
	}
}

func (p *ports) answer(ctx context.Context, other *membership.Member, question *callback, header http.Header, handler http.Handler) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, question.Path, nil)
	if err != nil || request.URL.Path != markerPath && request.URL.Path != entriesPath && !strings.HasPrefix(request.URL.Path, runPath) {
		return
	}
	answer := &peerAnswer{status: http.StatusOK}
	handler.ServeHTTP(answer, request)
	query := url.Values{"id": {question.ID}, "status": {strconv.Itoa(answer.status)}}
	p.call(ctx, other, http.MethodPost, callbackPath+"?"+query.Encode(), header, answer.body) // If that fails, it is asked again.
}

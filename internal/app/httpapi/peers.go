package httpapi

import (
	"context"
	"hash/fnv"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Peers lets a caller follow a redirect to any server, as it does through a balancer. The redirect's secret
// ends in a digest of the address of the server that has the rows, to which the others pass it on.
type Peers struct {
	Addr string // This server's.
	Pool *rpc.Pool

	// These are set in either order.
	api     atomic.Pointer[api]
	servers atomic.Pointer[func() []string]
}

// Serve has calls answer the other servers. No address is ever called but those that servers returns.
func (p *Peers) Serve(calls *rpc.Server, servers func() []string) {
	p.servers.Store(&servers)
	wire.ConfirmHTTPWrite.Handle(calls, func(ctx context.Context, secret *string) (*wire.HTTPAnswer, error) {
		a := p.api.Load()
		if a == nil {
			return answerOf(errNoSuchWrite), nil
		}
		answer, err := a.confirm(ctx, *secret)
		if err != nil {
			answer = answerOf(err)
		}
		return answer, nil
	})
}

func (a *api) join(p *Peers) {
	p.api.Store(a)
	a.peers.Store(p)
}

// ownSuffix is empty if p is nil.
func (p *Peers) ownSuffix() string {
	if p == nil {
		return ""
	}
	return suffixOf(p.Addr)
}

func suffixOf(addr string) string {
	digest := fnv.New64a()
	_, _ = digest.Write([]byte(addr)) // It never fails.
	return "." + strconv.FormatUint(digest.Sum64(), 36)
}

// confirm answers another server's question.
func (p *Peers) confirm(ctx context.Context, secret string) (*wire.HTTPAnswer, error) {
	servers := p.servers.Load()
	if servers == nil {
		return nil, errNoSuchWrite
	}
	ctx, cancel := context.WithTimeout(ctx, maxWriteWait+confirmTimeout)
	defer cancel()
	for _, addr := range (*servers)() {
		if !strings.HasSuffix(secret, suffixOf(addr)) {
			continue
		}
		answer, err := wire.ConfirmHTTPWrite.Call(ctx, p.Pool, addr, &secret)
		if err != nil { // Even if this was not sent, some rows may have been written before.
			return nil, errs.New(errs.Unknown, "the server that has the write did not answer, so its rows may or may not be written")
		}
		return answer, nil
	}
	return nil, errNoSuchWrite
}

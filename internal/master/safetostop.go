package master

import (
	"context"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// A lease outlasts a death by seconds, and a round of repairs may be minutes old. So whatever lets a node go first asks those that are to stay.

// answerTimeout is the second that any request may take.
const answerTimeout = time.Second

// statusBeforeStop is the status for tern safe-to-stop.
func (l *leader) statusBeforeStop(ctx context.Context, name string) (*wire.Status, error) {
	reliant, err := l.replicationMgr.ReliantOn(ctx, name) // First, since it takes longest.
	if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	return l.statusWith(ctx, func(s *wire.Status) {
		var asking sync.WaitGroup
		defer asking.Wait()
		asking.Go(func() { l.askMasters(ctx, s.Masters) })
		for i, server := range s.Servers {
			asking.Go(func() { s.Servers[i].Silent = !l.answers(ctx, server.Addr) })
		}
		l.replicationMgr.Status(ctx, s)
		for i, store := range s.Stores {
			if store.Name == name {
				s.Stores[i].Reliant = reliant
			}
		}
	})
}

// askMasters leaves only those up that answer.
func (l *leader) askMasters(ctx context.Context, masters []wire.MasterStatus) {
	parallel.Each(max(len(masters), 1), masters, func(i int, m wire.MasterStatus) {
		masters[i].Up = m.Up && (m.Name == l.master.Name || l.answers(ctx, m.Addr))
	})
}

func (l *leader) answers(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	_, err := wire.ReadClock.Call(ctx, l.Pool, addr, &rpc.None{})
	return err == nil
}

package continuity

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// timelineWait is how long a call to etcd waits for a timeline. It is as long as etcd's own calls may take.
	timelineWait = 3 * time.Second
	// callerWait is how long a call from an unknown timeline waits for the node to ask the masters about it.
	callerWait = time.Second
	// laggardGrace is how long other nodes may call from the timeline before a new one. They hear of it within two seconds.
	laggardGrace = 3 * time.Second
)

// guard is the registry.Continuity of a node with a Follower. The interface has the contracts of its methods.
type guard struct {
	follower   *Follower
	records    records // Read through a followingStore.
	generation uint64
	ends       endsCache
}

func (g *guard) Timeline() timeline.ID {
	if s := g.follower.last.Load(); s.err == nil {
		return s.followed.Current
	}
	return 0
}

func (g *guard) Unheard() (timeline.ID, []string) {
	followed := g.follower.last.Load().followed
	return followed.Current, followed.Unheard
}

func (g *guard) Seen() wire.Seen {
	return g.follower.last.Load().forClients()
}

func (s *followerState) forClients() wire.Seen {
	if s.err != nil {
		return wire.Seen{}
	}
	return wire.Seen{Cluster: s.cluster, Timeline: uint64(s.seen.Timeline), Revision: s.seen.Revision}
}

func (g *guard) CheckHistory(ctx context.Context, caller *wire.HistoryRequest) (*wire.HistoryReply, error) {
	f := g.follower
	s := f.last.Load()
	if time.Since(s.began) > checkEvery {
		ctx, cancel := context.WithTimeout(ctx, callerWait)
		defer cancel()
		s, _ = f.checkNow(ctx)
	}
	if s.err != nil || caller.Cluster != s.cluster {
		return nil, errs.New(errs.NotServing, "%s does not follow the masters of the caller's cluster just now", f.Name)
	}
	id := timeline.ID(caller.Timeline)
	reply := &wire.HistoryReply{Seen: s.forClients(), Continues: s.followed.Continues(id, caller.Revision), Forgotten: !s.followed.Includes(id)}
	ended, ok := s.followed.EndInThisGeneration(id)
	if !ok {
		return reply, nil
	}
	if !reply.Continues { // Late votes may have settled it since the node entered its timeline.
		now, err := f.raw.Identity(ctx)
		reply.Continues = err == nil && now.Current == s.followed.Current && now.Settled(id)
	}
	// A process is not of a copy if a master of the caller's timeline has published the time since it joined. To have
	// followed that timeline is not enough: with an outside etcd, a copy's nodes do so until its first master starts.
	if joined, ran := f.entries.Load(id); ran && int64(joined.(kv.Revision)) < ended.Tick {
		return reply, nil
	}
	if err := g.checkWrites(ctx, caller.Writes, s.entered, registry.IDAt(ended.Generation, kv.Revision(ended.Tick)), reply); err != nil {
		return nil, errs.New(errs.NotServing, "%s cannot read where the logs end: %w", f.Name, err)
	}
	return reply, nil
}

func (g *guard) CheckCaller(ctx context.Context, caller uint64, method string) error {
	f, id := g.follower, timeline.ID(caller)
	admits := func(s *followerState) bool {
		return id == s.followed.Current || (method == string(wire.GetDirectory) || method == string(wire.EtcdMembers)) && s.followed.Includes(id) ||
			s.followed.JustBefore(id) && time.Since(s.entered) < laggardGrace && strings.Contains(method, ".")
	}
	if method == string(wire.CheckHistory) {
		return nil
	}
	if f.last.Load().copied { // It may have forgotten a fence.
		return f.errCopied()
	}
	if admits(f.last.Load()) {
		return nil
	}
	s := f.last.Load()
	if !s.followed.Includes(id) { // The caller may be the first to have heard of a new timeline.
		ctx, cancel := context.WithTimeout(ctx, callerWait)
		defer cancel()
		s, _ = f.checkNow(ctx)
	}
	switch {
	case admits(s):
		return nil
	case s.followed.Includes(id):
		return errs.New(errs.NotServing, "%s has begun a later timeline than the caller's: the masters have restarted, or it is of a copy of the cluster", f.Name)
	}
	return errs.New(errs.NotServing, "%s is of cluster %s, and the caller is of another, or of a history that this node does not share: "+
		"check the addresses, or connect again if the cluster has been replaced", f.Name, s.cluster)
}

func (g *guard) Vouch(id uint64) error {
	switch s := g.follower.last.Load(); {
	case s.barred || s.followed.Current != timeline.ID(id):
		return errs.New(errs.NotServing, "%s has heard of another timeline than the caller's", g.follower.Name)
	case s.copied:
		return g.follower.errCopied()
	}
	return nil
}

func (g *guard) FromBeforeALoss(id uint64) bool {
	return registry.GenerationOf(id) < g.follower.last.Load().followed.Overruled.Generation
}

func (g *guard) FromBeforeACopy(id uint64) bool {
	return slices.ContainsFunc(g.follower.last.Load().followed.Past, func(e timeline.Ended) bool {
		return e.Copied && id <= registry.IDAt(e.Generation, kv.Revision(e.Last))
	})
}

func (g *guard) CheckMasters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timelineWait)
	defer cancel()
	s, err := g.follower.checkNow(ctx)
	if err = errors.Join(err, s.err); err != nil {
		return errs.New(errs.Busy, "cannot tell that the masters' records are up to date: %w", err)
	}
	return nil
}

func (g *guard) SaveRecords(ctx context.Context, node string, log *slog.Logger, save func([]byte) error) {
	g.follower.saver.Verify = g.CheckMasters
	g.follower.saver.Run(ctx, g.records.kv, g.generation, node, log, save)
}

func (g *guard) AwaitSaved(ctx context.Context, stamp timeline.Position, now bool) error {
	if g.follower.Saved == nil && !g.follower.saver.Started() {
		return nil
	}
	return g.follower.saver.Await(ctx, stamp, now)
}

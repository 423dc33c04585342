package master

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
)

// drain only marks a node in etcd, and says what is left on it. The loops that move
// tablets and volumes do the rest, under whichever master leads.
func (l *leader) drain(ctx context.Context, request *wire.DrainRequest) (*wire.Drainage, error) {
	name, isStore := request.Name, l.Files.View().Node(request.Name) != nil
	marked := l.serverMgr.Draining(name)
	switch {
	case request.Follow && !marked:
		return nil, errs.New(errs.Precondition, "%.128s is not being drained: if it was, the drain has been cancelled", name)
	case !request.Follow:
		if err := l.durably(ctx, true, func(ctx context.Context) error { return l.mark(ctx, name, isStore, !request.Cancel) }); err != nil {
			return nil, err
		}
	}
	var left wire.Drainage
	if isStore && !request.Cancel {
		var err error
		if left, err = l.replicationMgr.Held(ctx, name); err != nil {
			return nil, err
		}
	}
	for _, m := range l.serverMgr.All() {
		if report := m.Report(); m.Name == name && report != nil {
			left.Tablets += report.Load.Tablets + int(m.Incoming.Load())
		} else if m.Name == name {
			marked = false // Nothing is known of it yet.
		}
	}
	left.Empty = marked && left.Tablets+left.Volumes+left.Files == 0
	if isStore && !request.Cancel && !left.Empty {
		held, err := l.Registry.DeletesHeld(ctx)
		if err != nil {
			return nil, err
		}
		if held != "" {
			left.WaitsFor = "no file is deleted, so the drain cannot end, until you have checked the tables and run tern confirm-recovery: " + held
		}
	}
	return &left, nil
}

// mark sets whether a node is to be emptied. Calls take turns, and each waits until the next would see its mark.
func (l *leader) mark(ctx context.Context, name string, isStore, draining bool) error {
	select {
	case l.drainTurn <- struct{}{}:
		defer func() { <-l.drainTurn }()
	case <-ctx.Done():
		return errs.New(errs.Busy, "another drain is being recorded")
	}
	if marked := l.serverMgr.Draining(name); marked && draining {
		return nil
	} else if !marked {
		if err := l.canSpare(ctx, name, isStore); err != nil && (draining || errs.Is(err, errs.NotFound)) {
			return err
		}
	}
	if err := l.AsLeader.SetDraining(ctx, name, draining); err != nil {
		return lead.Halfway(err)
	}
	l.Log.Info("changed whether a node is drained", "event", "admin", "name", name, "drained", draining, "why", "tern drain")
	return lead.Halfway(backoff.Until(ctx, func() error {
		if l.serverMgr.Draining(name) != draining {
			return errs.New(errs.Busy, "the leader has yet to hear of the change")
		}
		return nil
	}))
}

func (l *leader) canSpare(ctx context.Context, name string, isStore bool) error {
	switch {
	case isStore:
		return l.replicationMgr.CanSpare(ctx, name)
	case !slices.ContainsFunc(l.serverMgr.All(), func(m *servermgr.Member) bool { return m.Name == name }):
		return errs.New(errs.NotFound, "no server or storage node is named %.128q: tern status --all lists them", name)
	case !slices.ContainsFunc(l.serverMgr.Willing(), func(m *servermgr.Member) bool { return m.Name != name && !l.serverMgr.Draining(m.Name) }):
		if slices.ContainsFunc(l.serverMgr.All(), func(m *servermgr.Member) bool { return m.Name != name && m.Report() == nil }) {
			return errs.New(errs.Busy, "the leader has yet to hear from a server that might take the tablets of %s", name)
		}
		return errs.New(errs.Precondition, "no other server can take the tablets of %s: start one first", name)
	}
	return nil
}

// masters lists those that run, and the members of their etcd that do not.
func (l *leader) masters(ctx context.Context) (list []wire.MasterStatus, _ error) {
	running, err := l.Registry.Masters(ctx)
	for _, m := range running {
		if l.master.Members == nil || slices.Contains(l.master.Members.Names(), m.Name) {
			list = append(list, wire.MasterStatus{Name: m.Name, Addr: m.Addr, Up: true})
		}
	}
	if l.master.Members != nil {
		for _, name := range l.master.Members.Names() {
			if !slices.ContainsFunc(list, func(m wire.MasterStatus) bool { return m.Name == name }) {
				list = append(list, wire.MasterStatus{Name: name})
			}
		}
	}
	return list, err
}

func (l *leader) removeMaster(ctx context.Context, request *wire.NodeName) (*rpc.None, error) {
	if l.master.Members == nil {
		return nil, errs.New(errs.Precondition, "these masters use an outside etcd, so nothing records them: just stop it")
	}
	running, err := l.canRemove(ctx, request.Name)
	if err == nil && request.Name == l.master.Name { // It would not live to say that it had been done.
		l.resign(fmt.Errorf("%w, in order to be removed", errResigned))
		err = errs.New(errs.NotServing, "%s is making way for another master, which will remove it", l.master.Name)
	}
	wait := kv.FollowEvery + time.Second // Some nodes may as yet know of no other.
	if !running {                        // It seems so for a moment if it has just made way for this one.
		wait -= time.Since(l.began)
	}
	if err == nil && wait > 0 {
		_ = backoff.Sleep(ctx, wait)
	}
	if err == nil && running {
		err = l.requireOthersKnown(ctx, request.Name)
	}
	if err != nil {
		return nil, err
	}
	return nil, l.removeMember(ctx, request.Name)
}

// removeMember takes a master out of etcd if a majority runs without it. Calls take turns, or each would count the other's master.
func (l *leader) removeMember(ctx context.Context, name string) error {
	select {
	case l.removalTurn <- struct{}{}:
		defer func() { <-l.removalTurn }()
	case <-ctx.Done():
		return errs.New(errs.Busy, "the removal has yet to have its turn")
	}
	if _, err := l.canRemove(ctx, name); err != nil {
		return err
	}
	if err := l.master.Members.Remove(l.Ctx, name); err != nil { // A caller that hangs up does not end the turn early.
		return lead.Halfway(err)
	}
	l.Log.Info("removed a master", "event", "admin", "master", name, "why", "tern remove-master")
	return nil
}

// requireOthersKnown fails unless most storage nodes know of a master that is to stay. Any other node can learn of it from those.
func (l *leader) requireOthersKnown(ctx context.Context, leaving string) error {
	ctx, cancel := context.WithTimeout(ctx, tellTimeout)
	defer cancel()
	staying := l.master.Members.AddrsWithout(leaving)
	nodes := slices.DeleteFunc(slices.Clone(l.Files.View().Nodes), (*files.Node).Lost)
	unaware := parallel.Map(len(nodes), nodes, func(n *files.Node) string {
		known, err := wire.EtcdMembers.Call(ctx, l.Pool, n.Addr, &rpc.None{})
		if err == nil && slices.ContainsFunc(*known, func(addr string) bool { return slices.Contains(staying, addr) }) {
			return ""
		}
		return n.Name
	})
	if unaware = slices.DeleteFunc(unaware, func(name string) bool { return name == "" }); 2*len(unaware) > len(nodes) {
		return errs.New(errs.Precondition, "these storage nodes may know of no master but %s: %.200s. Bring them back first, or stop that master",
			leaving, strings.Join(unaware, ", "))
	}
	return nil
}

// canRemove counts again, for as long as a lease lasts, while a master that holds one is late to answer.
func (l *leader) canRemove(ctx context.Context, name string) (running bool, err error) {
	var retry backoff.Backoff
	for began := time.Now(); ; {
		running, err = l.countWithout(ctx, name)
		if !errors.Is(err, errMasterSilent) || time.Since(began) > l.master.LeaseTTL || retry.Wait(ctx) != nil {
			return running, err
		}
	}
}

var errMasterSilent = errors.New("not all that have a lease answer")

func (l *leader) countWithout(ctx context.Context, name string) (running bool, _ error) {
	all, err := l.masters(ctx)
	if err != nil {
		return false, errs.New(errs.Busy, "%w", err)
	}
	i := slices.IndexFunc(all, func(m wire.MasterStatus) bool { return m.Name == name })
	if i < 0 {
		return false, errs.New(errs.NotFound, "no master is named %.128q: tern status --all lists them", name)
	}
	running, rest := all[i].Up, len(all)-1
	all[i].Up = false // To wait for its answer would only age those of the others.
	requireMajority := func() error {
		all = slices.DeleteFunc(all, func(m wire.MasterStatus) bool { return !m.Up })
		if 2*len(all) > rest {
			return nil
		}
		return errs.New(errs.Precondition,
			"without %s, %d of %d masters would be running, which is no majority: start or remove those that are down, or add one", name, len(all), rest)
	}
	if err := requireMajority(); err != nil {
		return false, err
	}
	l.askMasters(ctx, all)
	if err := requireMajority(); err != nil {
		return false, fmt.Errorf("%w (%w)", err, errMasterSilent)
	}
	return running, nil
}

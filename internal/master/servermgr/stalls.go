package servermgr

// A server that says that it keeps stalling is too slow to hand its tablets over. So it is fenced, and gets no
// others until it runs steadily.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
)

// Of so many servers, one may be fenced for stalling. If more stall, the cause is shared, and a recovery would add to the load.
const serversPerStalling = 10

func isSharedStall(unsteady, servers int) bool {
	return unsteady >= servers || unsteady > max(1, servers/serversPerStalling)
}

// unsteadyNow leaves out those whose stalls are over. They share no cause with one that stalls now.
func unsteadyNow(all []registry.Unsteady) (n int) {
	for _, u := range all {
		if !u.Calm {
			n++
		}
	}
	return n
}

// stalling reports whether a member is to have no tablets.
func (sm *Manager) stalling(m *Member) bool {
	mirror := sm.unsteady.Load()
	if mirror == nil {
		return false
	}
	unsteady := mirror.All()
	i, found := slices.BinarySearchFunc(unsteady, m.Incarnation, func(u registry.Unsteady, id ids.Incarnation) int {
		return cmp.Compare(u.Incarnation, id)
	})
	return found && mustBeEmpty(unsteady[i], m.hasTablets(), isSharedStall(unsteadyNow(unsteady), len(sm.All())))
}

// mustBeEmpty takes no tablets from a server that is settling. After a shared stall, one is always the last to be steady.
func mustBeEmpty(u registry.Unsteady, hasTablets, shared bool) bool {
	if hasTablets {
		return u.Stalling && !shared
	}
	return u.Stalling || u.Settling
}

func (m *Member) hasTablets() bool {
	report := m.Report()
	return report != nil && report.Load.Tablets > 0
}

// fenceStalling ends the leases of stalling servers whose tablets others can take.
func (sm *Manager) fenceStalling(ctx context.Context) error {
	if sm.unsteady.Load() == nil {
		mirror, err := sm.Registry.MirrorUnsteady(ctx)
		if err != nil {
			return err
		}
		sm.unsteady.Store(mirror)
	}
	if isSharedStall(unsteadyNow(sm.unsteady.Load().All()), len(sm.All())) {
		return nil
	}
	for _, m := range sm.All() {
		// One that has never reported may have had tablets from an earlier leader.
		if !sm.stalling(m) || !m.hasTablets() && (m.Report() != nil || time.Since(*m.heard.Load()) < maxSilence) {
			continue
		}
		if slices.ContainsFunc(sm.Willing(), func(other *Member) bool { return !sm.stalling(other) }) {
			sm.Evict(m, "it kept stalling: its process stood still for over half of the time")
		}
	}
	return nil
}

package embedded

import (
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/terntables/tern/internal/meta/etcd/offline"
)

// foundingTerm is Raft's term until the first election.
const foundingTerm = 1

// DiscardUnbegun empties the folder of a member that was stopped while it founded a cluster, before it had voted or heard from
// a leader. Such a member has promised nothing to anyone, and may never get a quorum. Data that is in any doubt is left alone.
func (c MemberConfig) DiscardUnbegun() error {
	if c.Join || c.hasAside() || !c.hasData() || !c.unbegun() {
		return nil
	}
	return offline.Discard(c.Dir)
}

func (c MemberConfig) unbegun() bool {
	if offline.Inspect(c.Dir) != nil { // So the database has no more than the log.
		return false
	}
	log, first, err := offline.OpenLog(datadir.ToWALDir(c.Dir))
	if err != nil {
		return false
	}
	defer func() { _ = log.Close() }()
	_, state, entries, err := log.ReadAll()
	for _, entry := range entries {
		if entry.GetTerm() > foundingTerm {
			return false
		}
	}
	return err == nil && first == 0 && state.GetTerm() <= foundingTerm
}

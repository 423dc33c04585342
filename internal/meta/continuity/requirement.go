package continuity

import (
	"sync"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
)

// requirement keeps the kv.Requirement of a node's calls. Within one timeline, its revision only rises.
type requirement struct {
	store kv.Store
	voter string // As in kv.Requirement.

	mu       sync.Mutex // Guards the fields below.
	timeline timeline.ID
	revision kv.Revision
}

// enter moves to a timeline, or further along the same one.
func (r *requirement) enter(id timeline.ID, revision kv.Revision) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if id != r.timeline {
		r.timeline, r.revision = id, 0
	}
	r.require(revision)
}

// raise does nothing if the node has left that timeline.
func (r *requirement) raise(id timeline.ID, revision kv.Revision) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if id == r.timeline {
		r.require(revision)
	}
}

// require needs r.mu.
func (r *requirement) require(revision kv.Revision) {
	r.revision = max(r.revision, revision)
	if store, ok := r.store.(kv.Requiring); ok {
		store.Require(kv.Requirement{Key: keyspace.ConfirmedKey(r.timeline), Revision: r.revision, Voter: r.voter})
	}
}

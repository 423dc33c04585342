// Package kv is the seam to the cluster's only consensus: a small, linearizable
// store with transactions, leases and watches. Package etcd is the real one.
package kv

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// Revision counts the store's changes.
type Revision int64

// Lease keeps keys alive for as long as it is renewed.
type Lease int64

// Entry is a key with its value.
type Entry struct {
	Key      string
	Value    []byte
	Revision Revision // Of the last change to the key; zero if it is absent.
}

// Unchanged is a condition: the key's Entry has this Revision.
type Unchanged struct {
	Key      string
	Revision Revision
}

// Op is one change in a transaction. A nil Value deletes.
type Op struct {
	Key    string
	Value  []byte
	Lease  Lease // For a put: the key goes when this does.
	Prefix bool  // For a delete: also every key that begins with Key.
}

// MaxOps is the most conditions, and the most ops, in one transaction.
const MaxOps = 128

// MaxBytes bounds the keys and values of one transaction. It is a little under etcd's limit.
const MaxBytes = 1400 << 10

// CheckSize refuses a transaction that could never be made, however often it was sent.
func CheckSize(conditions []Unchanged, ops []Op) error {
	size := 0
	for _, c := range conditions {
		size += len(c.Key)
	}
	for _, op := range ops {
		size += len(op.Key) + len(op.Value)
	}
	if size > MaxBytes {
		return errs.New(errs.Invalid, "a change of %d bytes is too large for etcd, which takes %d", size, MaxBytes)
	}
	return nil
}

// Store is safe for concurrent use. Every call gives up after a few seconds,
// and an error from Txn leaves its outcome unknown, unless it is that of CheckSize.
type Store interface {
	Get(ctx context.Context, key string) (Entry, error)
	// List returns the entries under a prefix, in key order, as of a revision.
	List(ctx context.Context, prefix string) ([]Entry, Revision, error)
	// Txn applies the ops if all conditions hold, and returns the revision that
	// it made. If they do not hold, it returns zero.
	Txn(ctx context.Context, conditions []Unchanged, ops ...Op) (Revision, error)
	// Watch yields the changes under a prefix after a revision, whole
	// transactions at a time. It ends when ctx does or when it loses its place.
	Watch(ctx context.Context, prefix string, after Revision) iter.Seq[[]Entry]

	Grant(ctx context.Context, ttl time.Duration) (Lease, error)
	// Renew fails with errs.NotFound if the lease is gone.
	Renew(ctx context.Context, lease Lease) error
	// Revoke succeeds if the lease is already gone.
	Revoke(ctx context.Context, lease Lease) error
}

// Requirement is what a member's own data must have before it may answer a client. It keeps
// the client from members of another cluster, and from members whose data has gone back.
type Requirement struct {
	Key      string   // It must exist, unless it is empty.
	Revision Revision // It must have been reached.
	Voter    string   // The name of the client, if it is a storage node. A member notes those that it turns away.
}

// ErrRequirement is the cause of a call's failure if the member did not meet the client's
// Requirement. The call had no effect.
var ErrRequirement = errors.New("the master's records are of another cluster or timeline")

// Requiring is a Store whose members can check a Requirement.
type Requiring interface {
	// Require sends r with every call from now on, except those with an Unchecked context.
	Require(r Requirement)
}

type uncheckedKey struct{}

// Unchecked returns a context whose calls carry no Requirement.
func Unchecked(ctx context.Context) context.Context {
	return context.WithValue(ctx, uncheckedKey{}, true)
}

// IsUnchecked reports whether ctx comes from Unchecked.
func IsUnchecked(ctx context.Context) bool { return ctx.Value(uncheckedKey{}) != nil }

// FollowEvery is how soon a Store's clients learn of a member that has been added.
const FollowEvery = 5 * time.Second

// Members are the processes that vote on a Store's changes.
type Members interface {
	// Names lists them in order, as far as this process has heard.
	Names() []string
	// AddrsWithout lists where clients reach the voters other than one.
	AddrsWithout(name string) []string
	// Remove takes one out for good. After an error the outcome is unknown.
	Remove(ctx context.Context, name string) error
}
